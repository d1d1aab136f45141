#include "instance.h"

#include <access/table.h>
#include <access/xlog.h>
#include <access/xlog_internal.h>
#include <catalog/namespace.h>
#include <catalog/pg_authid.h>
#include <catalog/pg_namespace.h>
#include <commands/comment.h>
#include <common/hashfn.h>
#include <fcntl.h>
#include <fmgr.h>
#include <miscadmin.h>
#include <storage/bufmgr.h>
#include <storage/fd.h>
#include <sys/stat.h>
#include <time.h>
#include <utils/pg_lsn.h>

#include "clock.h"
#include "in_place.h"
#include "tables.h"

typedef struct {
  int64 files;
  int64 highest_snapshot_ns;
  int64 used_after; /* a place in the WAL */
  int64 used_ns;    /* the time of a use, or 0 before the first */
  int64 database;   /* the id of the one whose files those are */
} Instance;

static struct statx inode_of(const char* path) {
  struct statx file = {0};
  if (statx(AT_FDCWD, path, 0, STATX_INO | STATX_BTIME | STATX_CTIME, &file) != 0)
    ereport(ERROR, errcode_for_file_access(), errmsg("could not stat file \"%s\": %m", path));
  return file;
}

/* No tool that copies files keeps an inode's birth. */
static uint64 hash_inode(const char* path, uint64 seed) {
  const struct statx file = inode_of(path);
  const uint64 parts[] = {file.stx_ino, (uint64)file.stx_btime.tv_sec, file.stx_btime.tv_nsec};
  return hash_bytes_extended((const unsigned char*)parts, sizeof parts, seed);
}

/* PostgreSQL replaces neither file. It writes to the second at each checkpoint, so that one is
 * replaced even by a tool that copies back only what has changed. */
static int64 server_files(void) {
  static uint64 id;
  if (id == 0) id = hash_inode(XLOG_CONTROL_FILE, hash_inode("PG_VERSION", MyDatabaseId));
  return (int64)id;
}

int64 database_folder(void) {
  static uint64 id;
  if (id == 0) id = hash_inode(psprintf("%s/PG_VERSION", DatabasePath), 0);
  return (int64)id;
}

static int64 own_files(void) { return server_files() ^ database_folder(); }

static Instance read_instance(void) {
  Instance instance = {.files = own_files(),
                       .highest_snapshot_ns = PG_INT64_MAX,
                       .used_ns = kNoNotes,
                       .database = MyDatabaseId};
  read_fields(kInstance, &instance, sizeof instance);
  return instance;
}

bool is_copy(void) {
  static Oid adopted_in; /* each commit asks, and a session's files stay the same */
  const Oid table = find_table(kInstance, NoLock);
  if (table == adopted_in) return false;
  /* Earlier libraries stored only the server's part. Their notes fit no run, so a gap follows. */
  const int64 files = read_instance().files;
  if (files == own_files() || files == server_files()) adopted_in = table;
  return table != adopted_in;
}

bool is_copy_of_template(void) { return read_instance().database != MyDatabaseId; }

static void note_use_after(int64 checkpoint) {
  if (read_instance().used_after < checkpoint)
    raise_field(kInstance, offsetof(Instance, used_after), checkpoint);
}

void adopt_files(void) {
  set_field(kInstance, offsetof(Instance, files), own_files());
  set_field(kInstance, offsetof(Instance, database), MyDatabaseId);
  note_use_after((int64)GetRedoRecPtr());
}

void note_use_at(int64 time_ns) { raise_field(kInstance, offsetof(Instance, used_ns), time_ns); }

/* Once after each checkpoint is enough: a base backup begins with one, and a stop ends with one. */
void note_use_of_files(void) {
  static int64 noted;
  static Oid noted_in;
  const int64 checkpoint = (int64)GetRedoRecPtr();
  if (checkpoint == noted && noted_in == find_table(kInstance, NoLock)) return;
  const Instance instance = read_instance();
  if (instance.used_ns == kNoNotes) return;
  if (instance.used_after < checkpoint || instance.used_ns == 0)
    note_use_at(read_clock().earliest_ns);
  note_use_after(checkpoint);
  noted = checkpoint;
  noted_in = find_table(kInstance, NoLock);
}

int64 noted_use_ns(void) { return read_instance().used_ns; }

static int64 age_ns(struct statx_timestamp then) {
  struct timespec now = {0};
  clock_gettime(CLOCK_REALTIME, &now);
  return (now.tv_sec - then.tv_sec) * 1000000000 + now.tv_nsec - then.tv_nsec;
}

int64 files_made_by_ns(void) {
  /* The wall clock and cluster time each stay within 500 ppm of real time. */
  static const int64 kRatesDifferByOneIn = 1000;
  const struct statx version = inode_of("PG_VERSION");
  const int64 version_ns =
      age_ns(version.stx_btime.tv_sec != 0 ? version.stx_btime : version.stx_ctime);
  const int64 control_ns = age_ns(inode_of(XLOG_CONTROL_FILE).stx_btime);
  const int64 least_ns = Min(version_ns, control_ns);
  return read_clock().latest_ns - least_ns + least_ns / kRatesDifferByOneIn;
}

bool is_unused_since_base_backup(void) {
  FILE* label = AllocateFile(BACKUP_LABEL_OLD, "r");
  if (!label) return errno != ENOENT;
  char line[MAXPGPATH];
  static const char kKey[] = "START WAL LOCATION: ";
  const bool has_key = fgets(line, sizeof line, label) && strncmp(line, kKey, strlen(kKey)) == 0;
  FreeFile(label);
  if (!has_key) return true;
  const char* place = pnstrdup(line + strlen(kKey), strcspn(line + strlen(kKey), " \n"));
  bool is_garbled = false;
  const XLogRecPtr start = pg_lsn_in_internal(place, &is_garbled);
  /* A label that lies ahead was left by the folder's earlier contents. */
  return is_garbled || (start <= GetRedoRecPtr() && read_instance().used_after < (int64)start);
}

static const char* const kWasDropped = "spanclock_was_dropped";

bool was_extension_dropped(void) { return OidIsValid(get_namespace_oid(kWasDropped, true)); }

void note_dropped_extension(void) {
  if (was_extension_dropped()) return;
  CreateComments(NamespaceCreate(kWasDropped, ROLE_PG_DATABASE_OWNER, false), NamespaceRelationId,
                 0,
                 "If the extension spanclock is created again, this makes it refuse past times.");
}

int64 highest_snapshot_ns(void) { return read_instance().highest_snapshot_ns; }

void note_snapshot(int64 at_ns) {
  if (highest_snapshot_ns() < at_ns)
    raise_field(kInstance, offsetof(Instance, highest_snapshot_ns), at_ns);
}

XLogRecPtr snapshots_noted_at(void) {
  const Oid id = find_table(kInstance, AccessShareLock);
  if (!OidIsValid(id)) return InvalidXLogRecPtr;
  Relation table = table_open(id, NoLock);
  const Buffer buffer = ReadBuffer(table, 0);
  LockBuffer(buffer, BUFFER_LOCK_SHARE);
  const XLogRecPtr written = BufferGetLSNAtomic(buffer);
  UnlockReleaseBuffer(buffer);
  table_close(table, AccessShareLock);
  return written;
}

/* For the update to version 4. */
PG_FUNCTION_INFO_V1(sql_own_files);
Datum sql_own_files(PG_FUNCTION_ARGS) { PG_RETURN_INT64(own_files()); }
