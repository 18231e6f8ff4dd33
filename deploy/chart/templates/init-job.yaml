{{- /* Not a post-install hook: `helm install --wait` would first wait for pods that wait for it. */}}
{{- if and .Values.init.enabled .Release.IsInstall }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
  namespace: {{ quote .Release.Namespace }}
  labels:
    {{- include "revmirror.labels" . | nindent 4 }}
spec:
  backoffLimit: 2
  template:
    {{- $timeout := printf "--timeout=%d" (int .Values.init.timeoutSeconds) }}
    {{- include "revmirror.jobPod" (list . "init" "--json" $timeout) | nindent 4 }}
{{- end }}
