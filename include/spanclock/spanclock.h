/* Spanclock's C interface. Link with -lspanclock.
 *
 * A span contains cluster time: nanoseconds since the Unix epoch, on a timescale that only rises.
 * If one read ends before another starts, on any two hosts of a cluster, the first's earliest_ns
 * is at most the second's latest_ns.
 *
 * Each int result is 0 or a spanclock_error. On an error nothing is written to `out`.
 * A handle is safe to share between threads and across fork, and holds no file descriptor.
 * Reads take no lock and never wait for the agent. A negative timeout means no limit. */

#ifndef SPANCLOCK_SPANCLOCK_H
#define SPANCLOCK_SPANCLOCK_H

/* NOLINTBEGIN(modernize-*, performance-enum-size, readability-identifier-naming): this is C */
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct spanclock spanclock;
typedef struct {
  int64_t earliest_ns, latest_ns;
} spanclock_span;

enum spanclock_error {
  SPANCLOCK_OK = 0,
  SPANCLOCK_ERR_NOT_SYNCED = 1,  /* no agent has published a span in this boot */
  SPANCLOCK_ERR_TOO_WIDE = 2,    /* the half-width is past the refusal limit */
  SPANCLOCK_ERR_CLOCK_BREAK = 3, /* suspended, migrated or set back, and not synced since */
  SPANCLOCK_ERR_TIMEOUT = 4,
  SPANCLOCK_ERR_NO_PAGE = 5,    /* the page does not exist */
  SPANCLOCK_ERR_PERMISSION = 6, /* the page may not be read */
  SPANCLOCK_ERR_BAD_PAGE = 7,   /* the file is truncated, damaged or something else */
  SPANCLOCK_ERR_VERSION = 8,    /* the page's format is not this library's */
  SPANCLOCK_ERR_NO_CLOCK = 9,   /* a clock that the page names can't be opened */
  SPANCLOCK_ERR_ARGUMENT = 10,
  SPANCLOCK_ERR_SYSTEM = 11, /* out of memory, mappings or descriptors */
  SPANCLOCK_ERR_CONFIG = 12  /* remote reads: the configuration or its key can't be used */
};

/* With `page` NULL: $SPANCLOCK_PAGE, or else /run/spanclock/page. The page's folder must exist.
 * The page itself may come later, and reads fail until it does. */
int spanclock_open(const char* page, spanclock** out);
/* No other call on the handle may be running. NULL is allowed. */
void spanclock_close(spanclock* clock);
/* A static string that names the cause. */
const char* spanclock_strerror(int error);

int spanclock_now(spanclock* clock, spanclock_span* out);
/* As spanclock_now, but (earliest_ns + latest_ns) / 2 never goes back between such reads on this
 * handle. Where it would, latest_ns is raised by enough to prevent that. */
int spanclock_now_monotonic(spanclock* clock, spanclock_span* out);

/* Waits until a read succeeds. It rides out a missing page and refusals, but no other error. */
int spanclock_wait_ready(spanclock* clock, int64_t timeout_ns);
/* Commit wait: returns 0 once a read has had earliest_ns > time_ns. It rides out the same. */
int spanclock_wait_past(spanclock* clock, int64_t time_ns, int64_t timeout_ns);
/* Commit wait for event loops. Gives 0 if time_ns is certainly past, and otherwise how long to
 * sleep before asking again. Only a 0 proves anything. */
int spanclock_until_past(spanclock* clock, int64_t time_ns, int64_t* out_ns);

/* Makes this handle refuse past a half-width of limit_ns. The cluster's limit applies as well. */
int spanclock_set_limit(spanclock* clock, int64_t limit_ns);

enum spanclock_order { SPANCLOCK_BEFORE = -1, SPANCLOCK_UNCERTAIN = 0, SPANCLOCK_AFTER = 1 };
/* Whether `a` was provably read before `b`, or after it. Spans that touch are uncertain. */
enum spanclock_order spanclock_compare(spanclock_span a, spanclock_span b);

/* If all of a host's clocks jump together, its reads are wrong until the agent's next sync shows
 * it. `count` says how often that has happened. The latest time, reads whose spans touch `window`
 * may have been wrong. */
typedef struct {
  uint64_t count;
  spanclock_span window;
} spanclock_doubt;
int spanclock_doubtful(spanclock* clock, spanclock_doubt* out);

/* Remote reads ask the servers each time, and so need no agent and trust no local clock.
 * `config` is an agent's configuration file; NULL means /etc/spanclock/agent.toml. On
 * SPANCLOCK_ERR_CONFIG, up to `reason_size` bytes of `reason` (which may be NULL) say why. */
typedef struct spanclock_remote spanclock_remote;
int spanclock_remote_open(const char* config, spanclock_remote** out, char* reason,
                          uint64_t reason_size);
/* The span contains cluster time as it was at some moment during the call. */
int spanclock_remote_now(spanclock_remote* remote, int64_t timeout_ns, spanclock_span* out);
void spanclock_remote_close(spanclock_remote* remote);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*, performance-enum-size, readability-identifier-naming) */

#endif
