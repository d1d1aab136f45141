// rec DIR MUTES BURST NPAGES page... remote-config...
// Reads every host in every scope, and judges EVERY read against all that ended before it began.
// DIR/rows gets a sample for the offline judge, and DIR/bad.jsonl the violations. Uses only the
// public C API. With $STREAMS, it also judges writers' watermarks and the queue's releases.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <spanclock/spanclock.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>
typedef int64_t i64;
static i64 now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC_RAW, &t);
  return t.tv_sec * 1000000000LL + t.tv_nsec;
}
enum { K = 4, T = 64 };
static const char* NAME[K] = {"cluster", "site", "r1", "r2"};
enum { ORDER, WAIT, WIDE, SLOW, FAST, GROWTH, IDS, WATERMARK, KINDS };
static const char* KIND[] = {"order",    "commit_wait", "overwide", "too_slow",
                             "too_fast", "growth",      "ids",      "watermark"};
typedef struct {
  _Atomic uint64_t id;
  _Atomic i64 top, acked, by;
  i64 era, lo, lo_t, hi, hi_t;
} scale;
static scale S[T];
typedef struct {
  spanclock* h;
  i64 retry, w, t, era, id;
} handle;
static _Atomic i64 n_read[K], n_refused, n_remote, n_wait, bad[KINDS], worst[KINDS],
    told[KINDS][256][K], first_bad, last_bad, stall;
static _Atomic i64 n_queued, n_watermarks;
static volatile sig_atomic_t stop;
static int np, nr, burst;
static char **page, **cfg;
static FILE *out, *log_;
static volatile _Atomic int32_t* mute;
static double rate, drift;
static i64 refuse, forge;
static int up(_Atomic i64* a, i64 v) {
  i64 o = *a;
  while (o < v)
    if (atomic_compare_exchange_weak(a, &o, v)) return 1;
  return 0;
}
static void row(i64 who, i64 k, i64 a, i64 b, spanclock_reading* r, i64 err) {
  i64 x[8] = {
      who, k, a, b, r->span.earliest_ns, r->span.latest_ns, err, (i64)r->timescale.scope_id};
  fwrite(x, 8, 8, out);
}
static scale* of(spanclock_reading* r) {
  uint64_t id = (r->timescale.scope_id * 4 + r->timescale.scope) * 2 + 1;
  for (int i = 0;; i++) {
    uint64_t z = 0;
    if (S[i].id == id || atomic_compare_exchange_strong(&S[i].id, &z, id) || z == id) return S + i;
  }
}
static void flag(int kind, int who, int k, i64 by, i64 other) {
  i64 t = now();
  bad[kind]++;
  up(&worst[kind], by);
  if (kind == ORDER) {
    if (!first_bad) first_bad = t;
    last_bad = t;
  }
  if (t - told[kind][who][k] > (kind == GROWTH ? 1000000 : 200000000)) {
    told[kind][who][k] = t;
    fprintf(log_,
            "{\"kind\":\"%s\",\"who\":%d,\"scope\":\"%s\",\"t\":%ld,\"by\":%ld,\"other\":%ld}\n",
            KIND[kind], who, NAME[k], t, by, other);
    fflush(log_);
  }
}
typedef struct {
  i64 top[T], acked[T];
  int n;
} seen;
static void look(seen* s) {
  for (s->n = 0; S[s->n].id; s->n++) {
    s->top[s->n] = S[s->n].top;
    s->acked[s->n] = S[s->n].acked;
  }
}
static scale* judge(int who, int k, seen* b, spanclock_reading* r) {
  scale* s = of(r);
  int i = s - S;
  i64 e = r->span.earliest_ns, l = r->span.latest_ns;
  if (i < b->n && l < b->top[i]) flag(ORDER, who, k, b->top[i] - l, s->by);
  if (i < b->n && l <= b->acked[i]) flag(WAIT, who, k, b->acked[i] - l, 0);
  if (l < e || l - e > 2 * refuse) flag(WIDE, who, k, l - e, 0);
  if (up(&s->top, e)) s->by = who;
  return s;
}
static int get(handle* h, int i, int k, spanclock_reading* r) {
  if (!h->h) {
    if (now() < h->retry) return 13;
    if (spanclock_open_scope(page[i], NAME[k], &h->h)) {
      h->h = 0;
      h->retry = now() + 100000000;
      return 13;
    }
  }
  int e = spanclock_read(h->h, r);
  if (e == SPANCLOCK_ERR_LEFT_SCOPE || e == SPANCLOCK_ERR_NO_SCOPE) {
    spanclock_close(h->h);
    h->h = 0;
    h->t = 0;
    h->retry = now() + 100000000;
  }
  return e;
}
static void* pages(void* arg) {
  static handle H[200][K];
  i64 next = 0, was = now();
  unsigned seed = 1;
  seen b;
  while (!stop) {
    int sample = now() >= next;
    if (sample) next = now() + 20000000;
    if (now() - was > 100000000) {
      i64 x[8] = {-1, 0, was, now()};
      fwrite(x, 8, 8, out);
      up(&stall, now() - was);
    }
    was = now();
    for (int n = 0; n < (sample ? np * K : burst); n++) {
      int x = sample ? n : rand_r(&seed) % (np * K), i = x / K, k = x % K;
      handle* h = &H[i][k];
      int m = mute[i];
      if (m & 1) {
        h->t = 0;
        continue;
      }
      spanclock_reading r = {0};
      look(&b);
      i64 a = now();
      int e = get(h, i, k, &r);
      i64 z = now();
      if (mute[i] != m) continue;
      if (!e && forge && i == 0 && n_read[0] > 100000) {
        r.span.earliest_ns += forge;
        r.span.latest_ns += forge;
      }
      if (sample && (e != 13 || k < 2)) row(i, k, a, z, &r, e);
      if (e) {
        n_refused += e != 13;
        if (z - h->t > 300000000) h->t = 0;
        continue;
      }
      n_read[k]++;
      scale* s = judge(i, k, &b, &r);
      i64 lo = r.span.earliest_ns, hi = r.span.latest_ns, w = (hi - lo) / 2, era = r.timescale.era;
      if (h->t && h->era == era && w - h->w > (z - h->t) * drift + 2000)
        flag(GROWTH, i, k, w - h->w, h->w);
      h->w = w;
      h->t = a;
      h->era = era;
      if (era < s->era)
        continue;  // One time within the rate limits must pass through every span of an era.
      if (era > s->era) {
        s->era = era;
        s->lo = lo;
        s->lo_t = z;
        s->hi = hi;
        s->hi_t = a;
        continue;
      }
      i64 L = s->lo + (i64)((a - s->lo_t) * (1 - rate)) - 2,
          U = s->hi + (i64)((z - s->hi_t) * (1 + rate)) + 2;
      int wrong = hi < L || lo > U;
      if (wrong) flag(hi < L ? SLOW : FAST, i, k, hi < L ? L - hi : lo - U, 0);
      if (wrong || lo > s->lo + (i64)((z - s->lo_t) * (1 - rate))) {
        s->lo = lo;
        s->lo_t = z;
      }
      if (wrong || hi < s->hi + (i64)((a - s->hi_t) * (1 + rate))) {
        s->hi = hi;
        s->hi_t = a;
      }
    }
    usleep(500);
  }
  return 0;
}
static void* waits(void* arg) {
  static handle H[200][K];
  static spanclock_id last[T];
  unsigned seed = 2;
  seen b;
  while (!stop) {
    int i = rand_r(&seed) % np, k = rand_r(&seed) % K, m = mute[i];
    spanclock_reading r;
    spanclock_id id;
    usleep(1000);
    look(&b);
    if (m & 1 || get(&H[i][k], i, k, &r) || spanclock_next_id(H[i][k].h, &id) || mute[i] != m)
      continue;
    scale* s = judge(i, k, &b, &r);
    int j = s - S;
    if (spanclock_id_compare(last[j], id) >= 0) flag(IDS, i, k, last[j].time_ns - id.time_ns, 0);
    if (j < b.n && id.time_ns <= b.acked[j]) flag(WAIT, i, k, b.acked[j] - id.time_ns, 1);
    last[j] = id;
    if (!spanclock_wait_past(H[i][k].h, id.time_ns, 20000000) && mute[i] == m) {
      up(&s->acked, id.time_ns);
      n_wait++;
    }
  }
  return 0;
}
static void* streams(void* arg) {
  static struct {
    spanclock* clock;
    spanclock_writer* writer;
    spanclock_queue* queue;
    i64 mark;
  } H[200][K];
  unsigned seed = 3;
  seen b;
  for (uint64_t tag = 1; !stop; tag++) {
    int i = rand_r(&seed) % np, k = rand_r(&seed) % K, m = mute[i];
    __auto_type h = &H[i][k];
    spanclock_reading r;
    spanclock_id id;
    i64 held, mark;
    usleep(2000);
    if (m & 1) continue;
    if (!h->clock) {
      if (spanclock_open_scope(page[i], NAME[k], &h->clock)) continue;
      if (spanclock_writer_open(h->clock, &h->writer)) abort();
      if (spanclock_queue_open(h->clock, &h->queue)) abort();
    }
    look(&b);
    if (spanclock_read(h->clock, &r) || spanclock_writer_begin(h->writer, 0, &id, 0)) continue;
    int failed = spanclock_writer_watermark(h->writer, &held);
    if (spanclock_writer_end(h->writer, id)) abort();
    if (failed || spanclock_writer_watermark(h->writer, &mark) || mute[i] != m) continue;
    scale* s = judge(i, k, &b, &r);
    int j = s - S;
    if (j < b.n && id.time_ns <= b.acked[j]) flag(WAIT, i, k, b.acked[j] - id.time_ns, 2);
    held += forge;
    if (id.time_ns <= held || held < h->mark || mark < held)
      flag(WATERMARK, i, k, held - h->mark, mark - held);
    up(&s->acked, h->mark = mark);
    uint64_t taken = 0;
    size_t count;
    if (spanclock_queue_push(h->queue, id.time_ns, tag)) abort();
    if (spanclock_queue_take(h->queue, &taken, 1, 20000000, &count)) {
      spanclock_queue_cancel(h->queue, tag);
    } else if (mute[i] == m) {
      if (taken != tag) flag(WAIT, i, k, 0, 3);
      up(&s->acked, id.time_ns);
      n_queued++;
    }
    n_watermarks++;
  }
  return 0;
}
static void* remote(void* arg) {
  long i = (long)arg;
  spanclock_remote* h[3];
  seen b;
  for (int k = 0; k < 3; k++)
    if (spanclock_remote_open_scope(cfg[i], NAME[k], h + k, 0, 0)) abort();
  for (int n = 0; !stop; n++) {
    int k = n % 3;
    spanclock_reading r = {0};
    look(&b);
    i64 a = now();
    int e = spanclock_remote_read(h[k], 300000000, &r);
    if (e != 13) row(200 + i, k, a, now(), &r, e);
    if (e == SPANCLOCK_ERR_LEFT_SCOPE) {
      spanclock_remote_close(h[k]);
      spanclock_remote_open_scope(cfg[i], NAME[k], h + k, 0, 0);
    }
    if (!e) {
      n_remote++;
      judge(200 + i, k, &b, &r);
    }
    usleep(20000);
  }
  return 0;
}
static void on(int s) { stop = 1; }
static double env(const char* n, double d) { return getenv(n) ? atof(getenv(n)) : d; }
int main(int c, char** v) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  signal(SIGTERM, on);  // before its files show that it has started
  if (chdir(v[1])) abort();
  out = fopen("rows", "wb");
  log_ = fopen("bad.jsonl", "w");
  mute = mmap(0, 1024, PROT_READ, MAP_SHARED, open(v[2], O_RDONLY), 0);
  burst = atoi(v[3]);
  np = atoi(v[4]);
  page = v + 5;
  cfg = page + np;
  nr = c - 5 - np;
  double p = env("PPM", 100) * 1e-6;
  rate = (1 + p) * (1 + 1.5 * p) - 1 + 1e-8;
  drift = 3.5 * p * (1 + 4 * p);
  refuse = env("REFUSE_MS", 250) * 1e6;
  forge = env("FORGE_NS", 0);
  pthread_t t[40];
  int k = 0;
  pthread_create(&t[k++], 0, pages, 0);
  pthread_create(&t[k++], 0, waits, 0);
  if (env("STREAMS", 0)) pthread_create(&t[k++], 0, streams, 0);
  for (long i = 0; i < nr; i++) pthread_create(&t[k++], 0, remote, (void*)i);
  while (k) pthread_join(t[--k], 0);
  fclose(out);
  printf(
      "{\"reads\":%ld,\"cluster\":%ld,\"site\":%ld,\"region\":%ld,\"refused\":%ld,\"remote\":%ld,"
      "\"waits\":%ld,\"max_stall_ms\":%ld,\"max_disorder_s\":%.3f",
      n_read[0] + n_read[1] + n_read[2] + n_read[3], n_read[0], n_read[1], n_read[2] + n_read[3],
      n_refused, n_remote, n_wait, stall / 1000000, (last_bad - first_bad) / 1e9);
  for (int i = 0; i < KINDS; i++)
    printf(",\"%s\":%ld,\"max_%s_ms\":%.4f", KIND[i], bad[i], KIND[i], worst[i] / 1e6);
  printf(",\"queued\":%ld,\"watermarks\":%ld}\n", n_queued, n_watermarks);
}
