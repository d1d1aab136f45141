#include "instance.h"

#include <catalog/namespace.h>
#include <catalog/pg_authid.h>
#include <catalog/pg_namespace.h>
#include <commands/comment.h>
#include <common/hashfn.h>
#include <fcntl.h>
#include <fmgr.h>
#include <miscadmin.h>
#include <sys/stat.h>

#include "in_place.h"

typedef struct {
  int64 files;
  int64 has_given_snapshots;
} Instance;

/* PostgreSQL writes PG_VERSION once, and no tool that copies files keeps an inode's birth. */
static int64 own_files(void) {
  static uint64 id;
  if (id != 0) return (int64)id;
  struct statx file = {0};
  if (statx(AT_FDCWD, "PG_VERSION", 0, STATX_INO | STATX_BTIME, &file) != 0)
    ereport(ERROR, errcode_for_file_access(), errmsg("could not stat file \"PG_VERSION\": %m"));
  const uint64 parts[] = {MyDatabaseId, file.stx_ino, (uint64)file.stx_btime.tv_sec,
                          file.stx_btime.tv_nsec};
  id = hash_bytes_extended((const unsigned char*)parts, sizeof parts, 0);
  return (int64)id;
}

static Instance read_instance(void) {
  Instance instance = {own_files(), true};
  read_fields(kInstance, &instance, sizeof instance);
  return instance;
}

bool is_copy(void) {
  static bool is_adopted; /* a session's files stay the same, and each commit asks */
  is_adopted = is_adopted || read_instance().files == own_files();
  return !is_adopted;
}

void adopt_files(void) { set_field(kInstance, offsetof(Instance, files), own_files()); }

static const char* const kWasDropped = "spanclock_was_dropped";

bool was_extension_dropped(void) { return OidIsValid(get_namespace_oid(kWasDropped, true)); }

void note_dropped_extension(void) {
  if (was_extension_dropped()) return;
  CreateComments(NamespaceCreate(kWasDropped, ROLE_PG_DATABASE_OWNER, false), NamespaceRelationId,
                 0,
                 "If the extension spanclock is created again, this makes it refuse past times.");
}

bool may_have_given_snapshots(void) { return read_instance().has_given_snapshots; }

void note_snapshot(void) {
  if (!may_have_given_snapshots())
    set_field(kInstance, offsetof(Instance, has_given_snapshots), true);
}

PG_FUNCTION_INFO_V1(sql_own_files);
Datum sql_own_files(PG_FUNCTION_ARGS) { PG_RETURN_INT64(own_files()); }
