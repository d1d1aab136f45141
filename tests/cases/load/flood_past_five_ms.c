// flood_past_five_ms FILE SECONDS IP...: sends the request in FILE to port 7340 of each address, as
// fast as it can, and prints the count.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <time.h>
int main(int c, char** v) {
  static char b[1500];
  struct iovec io = {b, fread(b, 1, sizeof b, fopen(v[1], "rb"))};
  struct sockaddr_in to[60];
  struct mmsghdr m[60] = {0};
  for (int i = 0; i < 60; i++) {
    to[i] = (struct sockaddr_in){AF_INET, htons(7340), {inet_addr(v[3 + i % (c - 3)])}};
    m[i].msg_hdr = (struct msghdr){
        .msg_name = to + i, .msg_namelen = sizeof *to, .msg_iov = &io, .msg_iovlen = 1};
  }
  int s = socket(AF_INET, SOCK_DGRAM, 0);
  long sent = 0;
  for (time_t end = time(0) + atoi(v[2]); time(0) < end;) sent += sendmmsg(s, m, 60, 0);
  printf("%ld\n", sent);
}
