{{- /* `lookup` finds nothing under `helm template`, which therefore skips these checks. */}}
{{- $voterCount := int .Values.voterCount }}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name }}
{{- $installedCount := int (dig "metadata" "annotations" "revmirror.io/voter-count" $voterCount .) }}
{{- if ne $installedCount $voterCount }}
{{- fail (printf "voterCount is %d, but the cluster has %d voters; restore a backup into a new release to change it" $voterCount $installedCount) }}
{{- end }}
{{- end }}
{{- /* `init` cannot ask a pod that does not exist whether its volume has data. */}}
{{- range $id := untilStep (int (add1 $voterCount)) 8 1 }}
{{- $claim := printf "data-%s-%d" $.Release.Name $id }}
{{- if lookup "v1" "PersistentVolumeClaim" $.Release.Namespace $claim }}
{{- fail (printf "voterCount is %d, but the claim %s of a larger cluster exists; restore voterCount or delete that cluster's claims" $voterCount $claim) }}
{{- end }}
{{- end }}
