// flood REQUEST-FILE SECONDS PER-SECOND ADDRESS...: sends one valid request to each address's port
// 7340, so often a second.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/udp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>
static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec * 1e-9;
}
int main(int c, char** v) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  enum { BATCH = 32 };
  static char b[BATCH * 1232];
  int size = fread(b, 1, 1232, fopen(v[1], "rb")), fd = socket(AF_INET, SOCK_DGRAM, 0), small = 1;
  double seconds = atof(v[2]), rate = atof(v[3]), start = now();
  long sent = 0;
  for (int i = 1; i < BATCH; i++) memcpy(b + i * size, b, size);
  setsockopt(fd, SOL_UDP, UDP_SEGMENT, &size, sizeof size);
  setsockopt(fd, SOL_SOCKET, SO_RCVBUF, &small, sizeof small);
  for (double t; (t = now() - start) < seconds;) {
    if (sent > t * rate) {
      usleep(50);
      continue;
    }
    for (int i = 4; i < c; i++) {
      struct sockaddr_in to = {AF_INET, htons(7340), {inet_addr(v[i])}};
      sendto(fd, b, BATCH * size, 0, (void*)&to, sizeof to);
    }
    sent += BATCH;
  }
  printf("%.0f\n", sent / seconds);
}
