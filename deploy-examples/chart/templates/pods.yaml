{{- /* No hook, job or container founds the ledger, or pods whose volumes were all lost would pass for a new cluster. */}}
{{- range $part := list "ledger" "node" }}
{{- $own := get $.Values $part }}
{{- $labels := printf "{%s, app.kubernetes.io/component: %s}" (include "exactmerge.labels" $) $part }}
{{- $limited := "{allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}" }}
{{- $image := required "set image to one that you have built from the Containerfile" $.Values.image | quote }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $part }}
  labels: {{ $labels }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ $labels }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $part }}
  labels: {{ $labels }}
spec:
  replicas: {{ $own.replicas }}
  serviceName: {{ $.Release.Name }}-pods
  podManagementPolicy: Parallel  # None is ready without a quorum. Updates still go one pod at a time.
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false  # A service named etcd would set variables that the ledger's etcd reads.
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ toJson $own.nodeSelector }}
      tolerations: {{ toJson $own.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 7420
        runAsGroup: 7420
        fsGroup: 7420
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: {{ $.Values.spreadBy }}
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: {{ $labels }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ $labels }}
      initContainers:
        - name: settings
          image: {{ $image }}
          command: [sh, -euc, {{ $.Files.Get "settings.sh" | quote }}]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: HOST, value: "$(POD).{{ $.Release.Name }}-pods"}
            - {name: PART, value: {{ $part }}}
            - {name: SETTINGS, value: {{ $own.settings | quote }}}
          securityContext: {{ $limited }}
          resources: {{ toJson $own.resources }}
          volumeMounts:
            - {name: hosts, mountPath: /run/hosts, readOnly: true}
            - {name: settings, mountPath: /etc/exactmerge}
      containers:
        - name: {{ $part }}
          image: {{ $image }}
          {{- if eq $part "node" }}
          args: [node, --config, /etc/exactmerge/node.toml]
          ports:
            - {name: https, containerPort: 7420}
          startupProbe:
            httpGet: {path: /live, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /live, port: https, scheme: HTTPS}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: https, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
          {{- else }}
          args: [ledger-member, --config, /etc/exactmerge/ledger.toml]
          ports:
            - {name: client, containerPort: 7479}
            - {name: peer, containerPort: 7480}
            - {name: supervisor, containerPort: 7481}
          lifecycle:
            preStop:  # The others then vouch for its disk, so that its next pod does not wait for a dead member.
              exec:
                command: [exactmerge, cluster, shut-down, --config, /etc/exactmerge/ledger.toml]
          livenessProbe:  # A member that waits for the others is alive, and a restart would not end its wait.
            tcpSocket: {port: supervisor}
            failureThreshold: 12
          readinessProbe:  # Only a voter in a quorum passes.
            exec:
              command: [etcdctl, "--endpoints=https://127.0.0.1:7479", --cacert=/etc/exactmerge/ca.pem,
                --cert=/etc/exactmerge/certificate.pem, --key=/etc/exactmerge/key.pem, endpoint, health]
            timeoutSeconds: 8
          {{- end }}
          securityContext: {{ $limited }}
          resources: {{ toJson $own.resources }}
          volumeMounts:
            - {name: settings, mountPath: /etc/exactmerge, readOnly: true}
            - {name: data, mountPath: /var/lib/exactmerge}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: hosts, secret: {secretName: {{ $.Values.secret | default $.Release.Name | quote }}}}
        - {name: settings, emptyDir: {medium: Memory}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $own.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ $own.storage }}}
{{- end }}
