/* Spanclock's C interface. Link with -lspanclock.
 *
 * A span contains cluster time: nanoseconds since the Unix epoch, on a timescale that only rises.
 * If one read ends before another starts, on any two hosts of a cluster, the first's earliest_ns
 * is at most the second's latest_ns. The same holds within each narrower scope, a site or a region,
 * for that scope's own time. Stamps of different timescales prove nothing about each other.
 *
 * Each int result is 0 or a spanclock_error. On an error nothing is written to `out`.
 * A handle is safe to share between threads and across fork. Only a remote one holds descriptors.
 * Reads take no lock and never wait for the agent. A negative timeout means no limit. */

#ifndef SPANCLOCK_SPANCLOCK_H
#define SPANCLOCK_SPANCLOCK_H

/* NOLINTBEGIN(modernize-*, performance-enum-size, readability-identifier-naming): this is C */
#include <stddef.h>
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
  SPANCLOCK_ERR_CLOCK_BREAK = 3, /* suspended, migrated or stepped, and not synced since */
  SPANCLOCK_ERR_TIMEOUT = 4,
  SPANCLOCK_ERR_NO_PAGE = 5,    /* the page does not exist */
  SPANCLOCK_ERR_PERMISSION = 6, /* the page may not be read */
  SPANCLOCK_ERR_BAD_PAGE = 7,   /* the file is truncated, damaged or something else */
  SPANCLOCK_ERR_VERSION = 8,    /* the page's format is too new, or too old for this call */
  SPANCLOCK_ERR_NO_CLOCK = 9,   /* a clock that the page names can't be opened */
  SPANCLOCK_ERR_ARGUMENT = 10,
  SPANCLOCK_ERR_SYSTEM = 11,        /* out of memory or descriptors, or a system call is denied */
  SPANCLOCK_ERR_CONFIG = 12,        /* remote reads: the configuration or its key can't be used */
  SPANCLOCK_ERR_NO_SCOPE = 13,      /* this host is in no such scope */
  SPANCLOCK_ERR_LEFT_SCOPE = 14,    /* it has left the scope that this handle has read */
  SPANCLOCK_ERR_OTHER_CLUSTER = 15, /* its agent has left the cluster that this handle has read */
  SPANCLOCK_ERR_NO_UTC = 16,        /* UTC is unknown, or wider than the cluster's limit */
  SPANCLOCK_ERR_FULL = 17,          /* a writer or a queue is full, counting waits just cancelled */
  SPANCLOCK_ERR_CLOSED = 18,        /* a queue is shut down, or a queue or writer was forked */
  SPANCLOCK_ERR_BAD_TOKEN = 19,     /* the text is no token that this library knows */
  SPANCLOCK_ERR_FOREIGN_TOKEN = 20, /* it is of another cluster or scope */
  SPANCLOCK_ERR_FUTURE_TOKEN = 21,  /* it is further ahead than any id can be */
  SPANCLOCK_ERR_NO_CONVERSION = 22  /* the time may have stepped between its stamp and now */
};

/* With `page` NULL: $SPANCLOCK_PAGE, or else /run/spanclock/page. The page's folder must exist.
 * The page itself may come later, and reads fail until it does. */
int spanclock_open(const char* page, spanclock** out);
/* `scope` is "cluster" or NULL, "site", or the name of this host's region. Every call on the handle
 * then works in that scope. If the agent has not yet learnt its scopes, an unknown one is an error
 * of later calls. A handle stays with the cluster and the scope of its first span. */
int spanclock_open_scope(const char* page, const char* scope, spanclock** out);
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

/* Commit waits in bulk, in the scope of `clock`, which must outlive the queue. Any thread may push
 * or cancel, and one at a time may take. A queue holds one file descriptor, and starts no thread.
 * In a forked child it gives SPANCLOCK_ERR_CLOSED, and the parent's waits go on. */
typedef struct spanclock_queue spanclock_queue;
enum { SPANCLOCK_LARGEST_QUEUE = 1 << 22 };
int spanclock_queue_open(spanclock* clock, spanclock_queue** out);
/* `tag` is any number of the caller's. A push works while the clock refuses. */
int spanclock_queue_push(spanclock_queue* queue, int64_t time_ns, uint64_t tag);
/* Gives up to `most` tags whose times are certainly past, lowest time first, and equal times in the
 * order of their pushes. It waits for the first as spanclock_wait_past does, and gives
 * SPANCLOCK_ERR_TIMEOUT if there is none by then. On any error `count` is 0, and no wait is lost.
 */
int spanclock_queue_take(spanclock_queue* queue, uint64_t* tags, size_t most, int64_t timeout_ns,
                         size_t* count);
/* Withdraws whatever has been pushed with this tag, and not yet taken. */
int spanclock_queue_cancel(spanclock_queue* queue, uint64_t tag);
/* For event loops: readable when it is worth calling take, which may still find nothing. Only poll
 * it: take resets it. -1 in a forked child. */
int spanclock_queue_fd(spanclock_queue* queue);
/* Ends a take that is waiting. It, and all later pushes and takes, give SPANCLOCK_ERR_CLOSED. */
void spanclock_queue_shutdown(spanclock_queue* queue);
/* Drops the waits that are left. No other call on the queue may be running. NULL is allowed. */
void spanclock_queue_close(spanclock_queue* queue);

/* Makes this handle refuse past a half-width of limit_ns. The cluster's limit applies as well. */
int spanclock_set_limit(spanclock* clock, int64_t limit_ns);

enum spanclock_order {
  SPANCLOCK_BEFORE = -1,
  SPANCLOCK_UNCERTAIN = 0,
  SPANCLOCK_AFTER = 1,
  SPANCLOCK_UNRELATED = 2 /* only from spanclock_compare_readings */
};
/* Whether `a` was provably read before `b`, or after it. Spans that touch are uncertain. */
enum spanclock_order spanclock_compare(spanclock_span a, spanclock_span b);

/* Ids: the way to stamp an event. They are ordered by (time_ns, unique), and each thread's rise
 * within a scope. time_ns is at least the latest_ns of a read made in the call, so an id that is
 * taken after commit wait on it has ended is higher. Two ids alone don't show which was taken
 * first. `unique` is random, and below 2^54, so two ids are equal only by a rare chance. */
typedef struct {
  int64_t time_ns;
  uint64_t unique;
} spanclock_id;
int spanclock_next_id(spanclock* clock, spanclock_id* out);
/* `count` rising ids from one read, at most SPANCLOCK_LARGEST_BATCH. They share one time_ns. */
enum { SPANCLOCK_LARGEST_BATCH = 1 << 24 };
int spanclock_next_ids(spanclock* clock, spanclock_id* out, uint64_t count);
/* The same, with a time_ns above after_ns. For tasks that move between threads, such as coroutines:
 * their ids rise if each passes the time of its last. */
int spanclock_next_ids_after(spanclock* clock, int64_t after_ns, spanclock_id* out, uint64_t count);
/* An id, and the span that was read for it. Ids give events one serial order, and spans prove their
 * real order. `after_ns` is as above. */
int spanclock_next_id_span(spanclock* clock, spanclock_id* id, spanclock_span* span);
int spanclock_next_id_span_after(spanclock* clock, int64_t after_ns, spanclock_id* id,
                                 spanclock_span* span);
/* Negative, zero or positive, as `a` is below, equal to or above `b`. */
int spanclock_id_compare(spanclock_id a, spanclock_id b);

/* A writer knows which of its ids are in flight, and so can tell a merger that no lower one will
 * come. Any thread may make any call. `clock` must outlive it. In a forked child it gives
 * SPANCLOCK_ERR_CLOSED: open another there. */
typedef struct spanclock_writer spanclock_writer;
int spanclock_writer_open(spanclock* clock, spanclock_writer** out);
/* As spanclock_next_id_span_after, and the id is in flight until it is ended. `after_ns` may be 0,
 * and `span` NULL. */
int spanclock_writer_begin(spanclock_writer* writer, int64_t after_ns, spanclock_id* id,
                           spanclock_span* span);
/* Call it once the event is ahead of any later watermark on its way, or will never be sent. An id
 * that is not in flight gives SPANCLOCK_ERR_ARGUMENT. It works while the clock refuses. */
int spanclock_writer_end(spanclock_writer* writer, spanclock_id id);
/* Every id of this writer with a time_ns at or below the watermark has been ended, and no more will
 * be begun, whatever the clock does. It never falls, and is certainly past. It fails if a read
 * does, and the last one still holds. */
int spanclock_writer_watermark(spanclock_writer* writer, int64_t* out_ns);
/* No other call on the writer may be running. NULL is allowed. */
void spanclock_writer_close(spanclock_writer* writer);

/* Both forms lose nothing, and sort byte by byte as the ids do. Whatever is no id, or no id's form,
 * gives SPANCLOCK_ERR_ARGUMENT. Text is "2027-01-06T05:04:56.123456789Z-0123456789abcd", with a
 * final zero; it is read in either case. A UUID is of version 7, in network order. */
enum { SPANCLOCK_ID_TEXT_SIZE = 46, SPANCLOCK_UUID_SIZE = 16 };
int spanclock_id_to_text(spanclock_id id, char out[SPANCLOCK_ID_TEXT_SIZE]);
int spanclock_id_from_text(const char* text, spanclock_id* out);
int spanclock_id_to_uuid(spanclock_id id, uint8_t out[SPANCLOCK_UUID_SIZE]);
int spanclock_id_from_uuid(const uint8_t uuid[SPANCLOCK_UUID_SIZE], spanclock_id* out);

/* From the widest to the narrowest. */
enum spanclock_scope {
  SPANCLOCK_SCOPE_CLUSTER = 0,
  SPANCLOCK_SCOPE_REGION = 1,
  SPANCLOCK_SCOPE_SITE = 2
};
enum { SPANCLOCK_SCOPES = 3, SPANCLOCK_NAME_SIZE = 64 };
/* Two stamps prove an order only if all four numbers are equal. A later era begins above the
 * earlier ones too, but that may rest on an operator's word, which a stamp can't vouch for. */
typedef struct {
  uint64_t cluster;  /* its id */
  uint64_t era;      /* rises when the cluster has lost its time and begins anew */
  uint64_t scope;    /* a spanclock_scope */
  uint64_t scope_id; /* tells sites, or regions, apart; never 0 for a span */
} spanclock_timescale;
typedef struct {
  spanclock_span span;
  spanclock_timescale timescale;
} spanclock_reading;
/* As spanclock_now, with the span's timescale. */
int spanclock_read(spanclock* clock, spanclock_reading* out);
/* A reading in each of the host's scopes, indexed by spanclock_scope. It fails if the handle's own
 * scope does. Another that the host lacks, or that is refused, is all zeros. */
int spanclock_read_all(spanclock* clock, spanclock_reading out[SPANCLOCK_SCOPES]);
/* As spanclock_compare, but SPANCLOCK_UNRELATED unless both are of one timescale. */
enum spanclock_order spanclock_compare_readings(const spanclock_reading* a,
                                                const spanclock_reading* b);
/* "CLUSTER/ERA/cluster", or with "region:ID", "site:ID" or "fake" last. Equal timescales have equal
 * texts. */
int spanclock_timescale_to_text(const spanclock_timescale* timescale,
                                char out[SPANCLOCK_NAME_SIZE]);
/* The name of this host's site or region, or "cluster". `scope` is a spanclock_scope. */
int spanclock_scope_name(spanclock* clock, int scope, char out[SPANCLOCK_NAME_SIZE]);

/* A token is a stamp with its timescale, as text that is safe in a header, a URL or a file name.
 * Pass it on whole: later releases may make it longer, up to this size with its final zero. */
enum { SPANCLOCK_TOKEN_SIZE = 128 };
/* An id, and the token of its time. That is above `after_ns`, which may be 0, and above the token
 * `after`, which may be NULL and must be of the handle's scope. An error moves no later id. */
int spanclock_next_token(spanclock* clock, const char* after, int64_t after_ns, spanclock_id* id,
                         char token[SPANCLOCK_TOKEN_SIZE]);
/* Bounds on the time of the handle's scope, at the instant at which the token's scope reaches the
 * token's time. That may be any of this host's scopes. For the handle's own, both edges are that
 * time. So commit wait on `latest_ns` is commit wait on the token. */
int spanclock_convert(spanclock* clock, const char* token, spanclock_span* out);

/* An interval that contains UTC, as nanoseconds of Unix time, unless most of the cluster's
 * references were wrong within 4 s of when this host last heard them agree. It is no stamp: it
 * proves no order, and steps at a leap second. It comes from the cluster's span, whatever the
 * handle's scope, and fails when that does. */
typedef struct {
  int64_t earliest_ns, latest_ns;
} spanclock_utc;
int spanclock_now_utc(spanclock* clock, spanclock_utc* out);

/* If all of a host's clocks jump together, its reads are wrong until its wall clock is set right or
 * the agent syncs. `count` says how often a sync has shown such a jump. The latest time, reads
 * whose spans touch `window` may have been wrong. */
typedef struct {
  uint64_t count;
  spanclock_span window;
} spanclock_doubt;
int spanclock_doubtful(spanclock* clock, spanclock_doubt* out);

/* A fake clock, for tests. It needs no agent, and its span is time_ns +- half_width_ns until you
 * change it. Every call on a handle works on it, and waits, queues and writers follow it. Timeouts
 * are still real time. Its timescale equals no real one, and nothing but this call makes one. */
int spanclock_open_fake(int64_t time_ns, int64_t half_width_ns, spanclock** out);
/* These give SPANCLOCK_ERR_ARGUMENT for a real clock or a negative number. `set` may go back. */
int spanclock_fake_set(spanclock* clock, int64_t time_ns);
int spanclock_fake_advance(spanclock* clock, int64_t by_ns);
/* Sets the half-width, so it narrows too. Past 250 ms, or the handle's limit, reads are refused. */
int spanclock_fake_widen(spanclock* clock, int64_t half_width_ns);
/* Reads give `error`, which must be one that a real read can give, until it is SPANCLOCK_OK. */
int spanclock_fake_refuse(spanclock* clock, int error);
/* Adds 1 to the era, which starts at 1, and leaves the time as it is. On the cluster's handle it
 * does so in every scope. */
int spanclock_fake_begin_era(spanclock* clock);
/* Puts the fake clock's host in a region or a site, once for each, and opens a handle in that
 * scope. Its time is `offset_ns` ahead of the cluster's, or behind. Setting or advancing any of the
 * host's handles moves them all, while widening and refusing apply to one. Close them in any order.
 */
int spanclock_fake_add_scope(spanclock* clock, int scope, const char* name, int64_t offset_ns,
                             int64_t half_width_ns, spanclock** out);

/* Remote reads ask the servers each time, and so need no agent and trust no local clock.
 * `config` is an agent's configuration file. NULL means /etc/spanclock/agent.toml, unless
 * $SPANCLOCK_SEEDS is set, with $SPANCLOCK_SITE and $SPANCLOCK_HOST_KEYS or its _FILE. On
 * SPANCLOCK_ERR_CONFIG, up to `reason_size` bytes of `reason` (which may be NULL) say why. */
typedef struct spanclock_remote spanclock_remote;
int spanclock_remote_open(const char* config, spanclock_remote** out, char* reason,
                          uint64_t reason_size);
/* `scope` is as for spanclock_open_scope. If the site is in no such scope, reads say so. */
int spanclock_remote_open_scope(const char* config, const char* scope, spanclock_remote** out,
                                char* reason, uint64_t reason_size);
/* The span contains the scope's time as it was at some moment during the call. */
int spanclock_remote_now(spanclock_remote* remote, int64_t timeout_ns, spanclock_span* out);
/* The same, with the span's timescale. */
int spanclock_remote_read(spanclock_remote* remote, int64_t timeout_ns, spanclock_reading* out);
/* The interval contains UTC as it was at some moment during the call. */
int spanclock_remote_now_utc(spanclock_remote* remote, int64_t timeout_ns, spanclock_utc* out);
/* As spanclock_next_id and spanclock_next_token, for one remote read each. An id is above all that
 * the handle had given when the call began, on any thread, and above this thread's last. */
int spanclock_remote_next_id(spanclock_remote* remote, int64_t timeout_ns, spanclock_id* out);
int spanclock_remote_next_token(spanclock_remote* remote, const char* after, int64_t timeout_ns,
                                spanclock_id* id, char token[SPANCLOCK_TOKEN_SIZE]);
/* Commit wait: returns 0 once a remote read has had earliest_ns > time_ns. It sleeps between reads,
 * and rides out silent servers and spans that are too wide. */
int spanclock_remote_wait_past(spanclock_remote* remote, int64_t time_ns, int64_t timeout_ns);
/* No other call on the handle may be running. NULL is allowed. */
void spanclock_remote_close(spanclock_remote* remote);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*, performance-enum-size, readability-identifier-naming) */

#endif
