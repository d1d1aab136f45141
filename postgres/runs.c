#include "runs.h"

#include <access/xlog.h>
#include <catalog/pg_extension.h>
#include <common/pg_prng.h>
#include <fcntl.h>
#include <fmgr.h>
#include <miscadmin.h>
#include <storage/fd.h>
#include <storage/lwlock.h>
#include <storage/shmem.h>
#include <unistd.h>
#include <utils/timestamp.h>

#include "catalogs.h"
#include "instance.h"
#include "tables.h"

static const char* const kTemporaryFiles = "base/" PG_TEMP_FILES_DIR;
static const char* const kNotes = "base/" PG_TEMP_FILES_DIR "/" PG_TEMP_FILE_PREFIX "_spanclock";

typedef struct {
  TimestampTz server_start; /* for sessions that still run an earlier library */
  int64 marks_table;        /* in case the extension was dropped and made again */
  int64 gap_end_ns;
  uint64 run;   /* in case the file has outlasted its run */
  int64 folder; /* in case the database was dropped, and made again under its number */
} Note;

/* PostgreSQL clears its shared memory before every recovery, even if the postmaster lives on. It
 * leaves room there for small needs of libraries that were not preloaded. */
static uint64 this_run(void) {
  static const uint64* run;
  if (run) return *run;
  bool is_drawn = false;
  LWLockAcquire(AddinShmemInitLock, LW_EXCLUSIVE);
  uint64* shared = ShmemInitStruct("spanclock run", sizeof *shared, &is_drawn);
  if (!is_drawn) *shared = pg_prng_uint64(&pg_global_prng_state);
  LWLockRelease(AddinShmemInitLock);
  run = shared;
  return *run;
}

static char* path_of(Oid database) { return psprintf("%s/%u", kNotes, database); }

static bool read_note(Note* note) {
  const int file = OpenTransientFile(path_of(MyDatabaseId), O_RDONLY);
  if (file < 0) return false;
  const bool is_whole = read(file, note, sizeof *note) == sizeof *note;
  CloseTransientFile(file);
  return is_whole && note->run == this_run() && note->folder == database_folder() &&
         note->marks_table == find_table(kMarks, NoLock);
}

bool has_restarted(void) {
  static Oid noted_for; /* each commit asks */
  const Oid marks = find_table(kMarks, NoLock);
  if (marks != noted_for && read_note(&(Note){0})) noted_for = marks;
  return marks != noted_for;
}

void note_run(int64 gap_end_ns) {
  lock_object(ExtensionRelationId, InvalidOid, ShareLock);
  /* For an earlier library a note outlasts the crash of one process, so the gap must too. */
  XLogFlush(XactLastRecEnd);
  const Note note = {PgStartTime, lock_table(kMarks, NoLock), gap_end_ns, this_run(),
                     database_folder()};
  const char* path = path_of(MyDatabaseId);
  PathNameCreateTemporaryDir(kTemporaryFiles, kNotes);
  const int file = OpenTransientFile(path, O_WRONLY | O_CREAT);
  errno = file < 0 ? errno : ENOSPC; /* a short write sets none */
  if (file < 0 || write(file, &note, sizeof note) != sizeof note || CloseTransientFile(file) != 0)
    ereport(ERROR, errcode_for_file_access(), errmsg("could not write file \"%s\": %m", path));
}

List* noted_databases(void) {
  List* databases = NIL;
  DIR* folder = AllocateDir(kNotes);
  for (const struct dirent* file = NULL; (file = ReadDirExtended(folder, kNotes, DEBUG1));)
    if (OidIsValid(atooid(file->d_name))) databases = lappend_oid(databases, atooid(file->d_name));
  FreeDir(folder);
  return databases;
}

void remove_note_of(Oid database) { unlink(path_of(database)); }

void remove_note_of_dropped_extension(void) {
  /* CREATE EXTENSION leaves its note before it commits, and holds this lock until then. */
  if (try_lock_object(ExtensionRelationId, InvalidOid, ExclusiveLock) &&
      !OidIsValid(find_table(kMarks, NoLock)))
    remove_note_of(MyDatabaseId);
}

/* For reopen_last_restart. */
PG_FUNCTION_INFO_V1(sql_downtime_end);
Datum sql_downtime_end(PG_FUNCTION_ARGS) {
  Note note = {0};
  PG_RETURN_INT64(read_note(&note) ? note.gap_end_ns : 0);
}
