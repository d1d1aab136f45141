# Headless: it names every server's own address, and no packet passes through a proxy.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "spanclock.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # Servers become ready only after they have found each other.
  publishNotReadyAddresses: true
  selector:
    {{- include "spanclock.labels" . | nindent 4 }}
    app.kubernetes.io/component: server
  ports:
    - {name: hosts, port: 7340, protocol: UDP}
    - {name: control, port: 7341, protocol: UDP}
    - {name: http, port: 7342}
---
# Names the servers that are ready and not being deleted. With none left, as when the namespace is being deleted,
# the others stop waiting.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-staying
  labels: {{- include "spanclock.labels" . | nindent 4 }}
spec:
  clusterIP: None
  selector:
    {{- include "spanclock.labels" . | nindent 4 }}
    app.kubernetes.io/component: server
  ports:
    - {name: control, port: 7341, protocol: UDP}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "spanclock.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "spanclock.labels" . | nindent 6 }}
      app.kubernetes.io/component: server
