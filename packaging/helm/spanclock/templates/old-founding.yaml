{{- /*
A rollback replays a stored revision, with that revision's own hooks and image. One that a chart up to 0.3.0 installed
with found=true would thus found again. So the upgrade from such a chart leaves a policy behind, which keeps that
revision's Job from making a pod. As a hook it is in no manifest, and no rollback removes it.
*/}}
{{- $running := lookup "v1" "ConfigMap" .Release.Namespace .Release.Name }}
{{- $fromOldChart := and .Release.IsUpgrade $running (not (dig "metadata" "annotations" "spanclock/founds-once" "" $running)) }}
{{- $name := printf "%s.%s.founds-once" .Release.Name .Release.Namespace }}
{{- if and $fromOldChart (.Capabilities.APIVersions.Has "admissionregistration.k8s.io/v1/ValidatingAdmissionPolicy") }}
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: {{ $name }}
  labels: {{- include "spanclock.labels" . | nindent 4 }}
  annotations: {helm.sh/hook: pre-upgrade}
spec:
  matchConstraints:
    namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: {{ quote .Release.Namespace }}}}
    objectSelector: {matchLabels: {batch.kubernetes.io/job-name: {{ .Release.Name }}-found}}
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], operations: [CREATE], resources: [pods]}
  validations:
    - expression: "!object.spec.containers.exists(c, has(c.command) && 'found' in c.command)"
      message: This cluster has run before, so the Job of its first revision must not found it again.
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: {{ $name }}
  labels: {{- include "spanclock.labels" . | nindent 4 }}
  annotations: {helm.sh/hook: pre-upgrade}
spec:
  policyName: {{ $name }}
  validationActions: [Deny]
{{- else if $fromOldChart }}
# Kubernetes before 1.30 has no such policies. A webhook whose Service doesn't exist refuses all that it matches.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingWebhookConfiguration
metadata:
  name: {{ $name }}
  labels: {{- include "spanclock.labels" . | nindent 4 }}
  annotations: {helm.sh/hook: pre-upgrade}
webhooks:
  - name: {{ $name }}
    namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: {{ quote .Release.Namespace }}}}
    objectSelector:
      matchLabels: {job-name: {{ .Release.Name }}-found}
      matchExpressions: [{key: app.kubernetes.io/component, operator: NotIn, values: [job]}]
    rules:
      - {apiGroups: [""], apiVersions: [v1], operations: [CREATE], resources: [pods]}
    clientConfig: {service: {namespace: {{ quote .Release.Namespace }}, name: this-cluster-has-run-before}}
    failurePolicy: Fail
    sideEffects: None
    admissionReviewVersions: [v1]
{{- end }}
