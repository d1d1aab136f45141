{{- range $site := .Values.sites }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $site.name }}
  labels: {{- include "spanclock.labels" $ | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}
  replicas: {{ $site.servers }}
  podManagementPolicy: Parallel
  # Time for hosts to learn a server's new address, before the next one goes.
  minReadySeconds: 10
  selector:
    matchLabels: &labels
      {{- include "spanclock.labels" $ | nindent 6 }}
      app.kubernetes.io/component: server
      spanclock/site: {{ quote $site.name }}
  template:
    metadata:
      labels: *labels
      annotations:
        checksum/config: {{ cat (include "spanclock.serverToml" $) (include "spanclock.utcFiles" $) | sha256sum | quote }}
    spec:
      {{- include "spanclock.pod" $ | nindent 6 }}
      nodeSelector: {{ toJson ($site.nodeSelector | default dict) }}
      tolerations: {{ toJson $.Values.server.tolerations }}
      priorityClassName: {{ quote $.Values.server.priorityClassName }}
      {{- if $.Values.server.onePerNode }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: *labels}
      {{- end }}
      # The longest that a server waits for another to come back, before it stops all the same.
      terminationGracePeriodSeconds: 604800
      initContainers:
        {{- if include "spanclock.founding" $ }}
        - name: founding-record
          {{- include "spanclock.container" $ | nindent 10 }}
          resources: {{ toJson $.Values.server.resources }}
          command:
            - sh
            - -c
            - >-
              test ! -e /etc/spanclock/found || test -e /var/lib/spanclock/state ||
              install -m 600 /etc/spanclock/state /var/lib/spanclock
          volumeMounts:
            - {name: config, mountPath: /etc/spanclock, readOnly: true}
            - {name: data, mountPath: /var/lib/spanclock}
        {{- end }}
        {{- if $.Values.server.chronySources }}
        # A sidecar, so that it runs for as long as the server does.
        - name: chronyd
          {{- include "spanclock.container" $ | nindent 10 }}
          restartPolicy: Always
          resources: {{ toJson $.Values.agent.resources }}
          # One that was killed leaves its process id behind, and each new container has that same id.
          command: [sh, -c, "rm -f /run/chrony/chronyd.pid && exec /usr/sbin/chronyd -x -d -U -f /etc/chrony/chrony.conf"]
          volumeMounts:
            - {name: chrony-config, mountPath: /etc/chrony, readOnly: true}
            - {name: chrony-run, mountPath: /run/chrony}
        {{- end }}
      containers:
        - name: server
          {{- include "spanclock.container" $ | nindent 10 }}
          command: [spanclock-server, --config, /etc/spanclock/$(POD).toml]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: hosts, containerPort: 7340, protocol: UDP}
            - {name: control, containerPort: 7341, protocol: UDP}
            - {name: http, containerPort: 7342}
          livenessProbe: {httpGet: {path: /healthz, port: http}, periodSeconds: 5}
          readinessProbe: {httpGet: {path: /readyz, port: http}, periodSeconds: 2}
          # A rollout waits only for its own site's pods of a higher number, and ignores the disruption budget.
          # A kubelet lets a hook run on when the grace period is shortened, so operators end it by its process id.
          # It stops the pod however the hook ends, so the hook has no option that the last release's image lacks.
          lifecycle:
            preStop:
              exec:
                command:
                  - sh
                  - -c
                  - >-
                    echo ${$} > /tmp/waiting; exec spanclock member wait-to-stop "$POD"
                    {{- $domain := printf "%s.svc.%s" $.Release.Namespace $.Values.clusterDomain }}
                    --staying {{ $.Release.Name }}-staying.{{ $domain }} --staying {{ $.Release.Name }}-agents.{{ $domain }}
                    --published {{ $.Release.Name }}-published.{{ $domain }}
          resources: {{ toJson $.Values.server.resources }}
          volumeMounts:
            - {name: config, mountPath: /etc/spanclock, readOnly: true}
            - {name: data, mountPath: /var/lib/spanclock}
            - {name: note, mountPath: /run/spanclock-server}
            - {name: scratch, mountPath: /tmp}
      volumes:
        {{- if $.Values.server.chronySources }}
        - name: chrony-config
          configMap: {name: {{ $.Release.Name }}, items: [{key: chrony.conf, path: chrony.conf}]}
        - name: chrony-run
          emptyDir: {medium: Memory}
        {{- end }}
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: {{ $.Release.Name }}}
              - secret: {name: {{ $.Release.Name }}-servers}
              {{- if include "spanclock.founding" $ }}
              - configMap: {name: {{ $.Release.Name }}-found, optional: true}
              {{- end }}
        # For a rotation of keys.
        - name: scratch
          emptyDir: {medium: Memory}
        # Never a hostPath: a pod that came back to a node would take its old note for the newest.
        - name: note
          emptyDir: {medium: Memory}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.server.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ $.Values.server.storage | default "1Gi" | quote }}}}
{{- end }}
