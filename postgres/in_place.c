#include "in_place.h"

#include <access/table.h>
#include <access/xlog.h>
#include <access/xloginsert.h>
#include <miscadmin.h>
#include <storage/bufmgr.h>

static bool is_unimportant;

void make_overwrites_unimportant(void) { is_unimportant = true; }

HeapTupleHeader row_on(const char* page, OffsetNumber place) {
  if (place > PageGetMaxOffsetNumber(page) || !ItemIdIsNormal(PageGetItemId(page, place)))
    ereport(ERROR, errcode(ERRCODE_DATA_CORRUPTED),
            errmsg("one of Spanclock's own tables has lost its row"));
  return (HeapTupleHeader)PageGetItem(page, PageGetItemId(page, place));
}

Overwrite begin_overwrite(Relation table, BlockNumber block, OffsetNumber place) {
  const Buffer buffer = ReadBuffer(table, block);
  LockBuffer(buffer, BUFFER_LOCK_EXCLUSIVE);
  GenericXLogState* record = GenericXLogStart(table);
  Page draft = GenericXLogRegisterBuffer(record, buffer, 0);
  return (Overwrite){buffer, record, draft, row_on(draft, place)};
}

/* GenericXLogFinish takes no flags, so this logs the page whole, but for its free space. */
static void finish_as_unimportant(Overwrite overwrite) {
  START_CRIT_SECTION();
  Page page = BufferGetPage(overwrite.buffer);
  /* NOLINTNEXTLINE(clang-analyzer-security.insecureAPI.DeprecatedOrUnsafeBufferHandling) */
  memcpy(page, overwrite.draft, BLCKSZ);
  MarkBufferDirty(overwrite.buffer);
  XLogBeginInsert();
  XLogRegisterBuffer(0, overwrite.buffer, REGBUF_FORCE_IMAGE | REGBUF_STANDARD);
  XLogSetRecordFlags(XLOG_MARK_UNIMPORTANT);
  const XLogRecPtr end = XLogInsert(RM_GENERIC_ID, 0);
  PageSetLSN(page, end);
  END_CRIT_SECTION();
  GenericXLogAbort(overwrite.record);
}

void end_overwrite(Overwrite overwrite) {
  if (is_unimportant)
    finish_as_unimportant(overwrite);
  else
    GenericXLogFinish(overwrite.record);
  UnlockReleaseBuffer(overwrite.buffer);
}

void read_fields(Table which, void* row, size_t size) {
  const Oid id = find_table(which, AccessShareLock);
  if (!OidIsValid(id)) return;
  Relation table = table_open(id, NoLock);
  const Buffer buffer = ReadBuffer(table, 0);
  LockBuffer(buffer, BUFFER_LOCK_SHARE);
  HeapTupleHeader stored = row_on(BufferGetPage(buffer), FirstOffsetNumber);
  /* NOLINTNEXTLINE(clang-analyzer-security.insecureAPI.DeprecatedOrUnsafeBufferHandling) */
  memcpy(row, (char*)stored + stored->t_hoff, size);
  UnlockReleaseBuffer(buffer);
  table_close(table, AccessShareLock);
}

static void write_field(Table which, size_t offset, int64 value, bool only_rises) {
  const Oid id = find_table(which, AccessShareLock);
  if (!OidIsValid(id)) return;
  Relation table = table_open(id, NoLock);
  const Overwrite overwrite = begin_overwrite(table, 0, FirstOffsetNumber);
  int64* field = (int64*)((char*)overwrite.row + overwrite.row->t_hoff + offset);
  *field = only_rises ? Max(*field, value) : value;
  end_overwrite(overwrite);
  table_close(table, AccessShareLock);
}

void set_field(Table which, size_t offset, int64 value) {
  write_field(which, offset, value, false);
}

void raise_field(Table which, size_t offset, int64 value) {
  write_field(which, offset, value, true);
}
