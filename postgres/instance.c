#include "instance.h"

#include <catalog/pg_db_role_setting.h>
#include <common/hashfn.h>
#include <fcntl.h>
#include <fmgr.h>
#include <miscadmin.h>
#include <sys/stat.h>
#include <utils/guc.h>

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

static const char* const kWasDropped = "spanclock.was_dropped";

void define_instance_setting(void) {
  static bool was_dropped; /* only the extension's script reads it, from the catalog */
  DefineCustomBoolVariable(kWasDropped, "This database has had the extension before.", NULL,
                           &was_dropped, false, PGC_SUSET, GUC_NO_SHOW_ALL, NULL, NULL, NULL);
}

void note_dropped_extension(void) {
  A_Const* on = makeNode(A_Const);
  on->val.sval = *makeString(pstrdup("on"));
  VariableSetStmt* set = makeNode(VariableSetStmt);
  set->kind = VAR_SET_VALUE;
  set->name = pstrdup(kWasDropped);
  set->args = list_make1(on);
  AlterSetting(MyDatabaseId, InvalidOid, set);
}

bool may_have_given_snapshots(void) { return read_instance().has_given_snapshots; }

void note_snapshot(void) {
  if (!may_have_given_snapshots())
    set_field(kInstance, offsetof(Instance, has_given_snapshots), true);
}

PG_FUNCTION_INFO_V1(sql_own_files);
Datum sql_own_files(PG_FUNCTION_ARGS) { PG_RETURN_INT64(own_files()); }
