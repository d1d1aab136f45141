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
      {{- if include "spanclock.founding" $ }}
      initContainers:
        - name: founding-record
          {{- include "spanclock.container" $ | nindent 10 }}
          command: [sh, -c, "test -e /var/lib/spanclock/state || install -m 600 /etc/spanclock/state /var/lib/spanclock"]
          volumeMounts:
            - {name: config, mountPath: /etc/spanclock, readOnly: true}
            - {name: data, mountPath: /var/lib/spanclock}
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
          resources: {{ toJson $.Values.server.resources }}
          volumeMounts:
            - {name: config, mountPath: /etc/spanclock, readOnly: true}
            - {name: data, mountPath: /var/lib/spanclock}
            - {name: note, mountPath: /run/spanclock-server}
        {{- if $.Values.server.chronySources }}
        - name: chronyd
          {{- include "spanclock.container" $ | nindent 10 }}
          command: [/usr/sbin/chronyd, -x, -d, -U, -f, /etc/chrony/chrony.conf]
          volumeMounts:
            - {name: chrony-config, mountPath: /etc/chrony, readOnly: true}
            - {name: chrony-run, mountPath: /run/chrony}
        {{- end }}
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
