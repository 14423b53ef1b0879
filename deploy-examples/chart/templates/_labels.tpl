{{- define "exactmerge.labels" -}}
app.kubernetes.io/name: exactmerge, app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}
