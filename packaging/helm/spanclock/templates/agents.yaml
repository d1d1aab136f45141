{{- range $site := .Values.sites }}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ $.Release.Name }}-agent-{{ $site.name }}
  labels: {{- include "spanclock.labels" $ | nindent 4 }}
spec:
  # No surge, since a page has one writer. Reads go on while it has none.
  updateStrategy: {rollingUpdate: {maxUnavailable: 10%, maxSurge: 0}}
  # The last agent's page passes the probe for two seconds.
  minReadySeconds: 10
  selector:
    matchLabels: &labels
      {{- include "spanclock.labels" $ | nindent 6 }}
      app.kubernetes.io/component: agent
      spanclock/site: {{ quote $site.name }}
  template:
    metadata:
      labels: *labels
      annotations:
        checksum/config: {{ include "spanclock.agentToml" $ | sha256sum | quote }}
    spec:
      {{- include "spanclock.pod" $ | nindent 6 }}
      nodeSelector: {{ toJson ($site.nodeSelector | default dict) }}
      tolerations: {{ toJson $.Values.agent.tolerations }}
      priorityClassName: {{ quote $.Values.agent.priorityClassName }}
      initContainers:
        # The kubelet makes the folders for root.
        - name: page-folder
          {{- include "spanclock.image" $ | nindent 10 }}
          command: [chown, "7340:7340", /run/spanclock, /var/lib/spanclock-agent]
          resources: {{ toJson $.Values.agent.resources }}
          securityContext:
            runAsUser: 0
            runAsNonRoot: false
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [CHOWN]}
          volumeMounts:
            - {name: page, mountPath: /run/spanclock}
            - {name: data, mountPath: /var/lib/spanclock-agent}
      containers:
        - name: agent
          {{- include "spanclock.container" $ | nindent 10 }}
          command: [spanclock-agent, --name, $(NODE), --data-dir, /var/lib/spanclock-agent]
          env:
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          # Either scope, so that a site can replace its agents while it is cut off or its servers are down.
          readinessProbe:
            exec: {command: [sh, -c, "spanclock health --scope cluster --limit-ms 250 || spanclock health --scope site --limit-ms 250"]}
            periodSeconds: 5
            timeoutSeconds: 3
            failureThreshold: 1
          resources: {{ toJson $.Values.agent.resources }}
          volumeMounts:
            - {name: config, mountPath: /etc/spanclock, readOnly: true}
            - {name: page, mountPath: /run/spanclock}
            - {name: data, mountPath: /var/lib/spanclock-agent}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap:
                  name: {{ $.Release.Name }}
                  items: [{key: agent.{{ $site.name }}.toml, path: agent.toml}]
              - secret:
                  name: {{ $.Release.Name }}-hosts
                  items: [{key: {{ quote $site.name }}, path: host.keys}]
        # Applications keep the page mapped, so it must outlive this pod.
        - name: page
          hostPath: {path: {{ quote $.Values.agent.pageFolder }}, type: DirectoryOrCreate}
        - name: data
          hostPath: {path: "/var/lib/spanclock-agent/{{ $.Release.Namespace }}/{{ $.Release.Name }}", type: DirectoryOrCreate}
{{- end }}
