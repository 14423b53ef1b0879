# Gives each pod its name. Pods must find each other before any can be ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-pods
  labels: { {{ include "exactmerge.labels" . }} }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { {{ include "exactmerge.labels" . }} }
---
# For sites and admins. It passes TLS through, to ready nodes only.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: { {{ include "exactmerge.labels" . }} }
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: { {{ include "exactmerge.labels" . }}, app.kubernetes.io/component: node }
  ports:
    - {name: https, port: {{ .Values.service.port }}, targetPort: https}
