/* libspanclock's calls, one for one. Pointers travel as numbers, and results go to a direct buffer,
 * because a call back into the JVM would cost more than the read. */

#include <jni.h>
#include <spanclock/spanclock.h>
#include <stdatomic.h>

/* NOLINTBEGIN(performance-no-int-to-ptr, readability-identifier-naming, misc-use-internal-linkage,
 * misc-unused-parameters): JNI decides the names and the parameters */
#pragma GCC diagnostic ignored "-Wunused-parameter"
#define NATIVE(type, name, ...) \
  JNIEXPORT type JNICALL Java_spanclock_Native_##name(JNIEnv* env, jclass owner, __VA_ARGS__)

static void* at(jlong address) { return (void*)(intptr_t)address; }

NATIVE(jlong, addressOf, jobject buffer) {
  return (intptr_t)(*env)->GetDirectBufferAddress(env, buffer);
}
NATIVE(jstring, strerror, jint error) {
  return (*env)->NewStringUTF(env, spanclock_strerror(error));
}

/* The dynamic linker gives all copies of this file one object for a unique symbol. */
__asm__(
    ".pushsection .bss\n"
    ".globl spanclock_java_offered\n"
    ".type spanclock_java_offered, %gnu_unique_object\n"
    ".size spanclock_java_offered, 8\n"
    ".balign 8\n"
    "spanclock_java_offered: .zero 8\n"
    ".popsection");
__attribute__((visibility("default"))) extern _Atomic(jobject) spanclock_java_offered;

NATIVE(jobject, firstOffered, jobject offer) {
  jobject first = NULL;
  jobject kept = (*env)->NewGlobalRef(env, offer);
  if (atomic_compare_exchange_strong(&spanclock_java_offered, &first, kept)) return offer;
  (*env)->DeleteGlobalRef(env, kept);
  return first;
}

NATIVE(jint, open, jlong page, jlong scope, jlong out) {
  return spanclock_open_scope(at(page), at(scope), at(out));
}
NATIVE(void, close, jlong clock) { spanclock_close(at(clock)); }
NATIVE(jint, now, jlong clock, jlong out) { return spanclock_now(at(clock), at(out)); }
NATIVE(jint, nowMonotonic, jlong clock, jlong out) {
  return spanclock_now_monotonic(at(clock), at(out));
}
NATIVE(jint, nowUtc, jlong clock, jlong out) { return spanclock_now_utc(at(clock), at(out)); }
NATIVE(jint, waitPast, jlong clock, jlong time, jlong timeout) {
  return spanclock_wait_past(at(clock), time, timeout);
}
NATIVE(jint, untilPast, jlong clock, jlong time, jlong out) {
  return spanclock_until_past(at(clock), time, at(out));
}
NATIVE(jint, setLimit, jlong clock, jlong limit) { return spanclock_set_limit(at(clock), limit); }
NATIVE(jint, doubtful, jlong clock, jlong out) { return spanclock_doubtful(at(clock), at(out)); }

NATIVE(jint, queueOpen, jlong clock, jlong out) { return spanclock_queue_open(at(clock), at(out)); }
NATIVE(jint, queuePush, jlong queue, jlong time, jlong tag) {
  return spanclock_queue_push(at(queue), time, tag);
}
NATIVE(jint, queueTake, jlong queue, jlong count_and_tags, jint most) {
  size_t* count = at(count_and_tags);
  return spanclock_queue_take(at(queue), count + 1, most, -1, count);
}
NATIVE(jint, queueCancel, jlong queue, jlong tag) { return spanclock_queue_cancel(at(queue), tag); }
NATIVE(void, queueShutdown, jlong queue) { spanclock_queue_shutdown(at(queue)); }
NATIVE(void, queueClose, jlong queue) { spanclock_queue_close(at(queue)); }

NATIVE(jint, nextId, jlong clock, jlong after, jlong out) {
  return spanclock_next_id_span_after(at(clock), after, at(out),
                                      at(out + (jlong)sizeof(spanclock_id)));
}
NATIVE(jint, nextIds, jlong clock, jlong after, jlongArray out, jint count) {
  void* ids = (*env)->GetPrimitiveArrayCritical(env, out, NULL);
  if (ids == NULL) return SPANCLOCK_ERR_SYSTEM;
  const int error = spanclock_next_ids_after(at(clock), after, ids, count);
  (*env)->ReleasePrimitiveArrayCritical(env, out, ids, 0);
  return error;
}
NATIVE(jint, idToText, jlong time, jlong unique, jlong out) {
  return spanclock_id_to_text((spanclock_id){time, unique}, at(out));
}
NATIVE(jint, idToUuid, jlong time, jlong unique, jlong out) {
  return spanclock_id_to_uuid((spanclock_id){time, unique}, at(out));
}
NATIVE(jint, idFromText, jlong text, jlong out) {
  return spanclock_id_from_text(at(text), at(out));
}
NATIVE(jint, idFromUuid, jlong uuid, jlong out) {
  return spanclock_id_from_uuid(at(uuid), at(out));
}

NATIVE(jint, nextToken, jlong clock, jlong after, jlong after_ns, jlong out) {
  return spanclock_next_token(at(clock), at(after), after_ns, at(out),
                              at(out + (jlong)sizeof(spanclock_id)));
}
NATIVE(jint, convert, jlong clock, jlong token, jlong out) {
  return spanclock_convert(at(clock), at(token), at(out));
}

NATIVE(jint, read, jlong clock, jlong out) { return spanclock_read(at(clock), at(out)); }
NATIVE(jint, readAll, jlong clock, jlong out) { return spanclock_read_all(at(clock), at(out)); }
NATIVE(jint, timescaleToText, jlong cluster, jlong era, jint scope, jlong id, jlong out) {
  return spanclock_timescale_to_text(&(spanclock_timescale){cluster, era, scope, id}, at(out));
}
NATIVE(jint, scopeName, jlong clock, jint scope, jlong out) {
  return spanclock_scope_name(at(clock), scope, at(out));
}

NATIVE(jint, openFake, jlong time, jlong half, jlong out) {
  return spanclock_open_fake(time, half, at(out));
}
NATIVE(jint, fakeSet, jlong clock, jlong time) { return spanclock_fake_set(at(clock), time); }
NATIVE(jint, fakeAdvance, jlong clock, jlong by) { return spanclock_fake_advance(at(clock), by); }
NATIVE(jint, fakeWiden, jlong clock, jlong half) { return spanclock_fake_widen(at(clock), half); }
NATIVE(jint, fakeRefuse, jlong clock, jint error) {
  return spanclock_fake_refuse(at(clock), error);
}
NATIVE(jint, fakeBeginEra, jlong clock) { return spanclock_fake_begin_era(at(clock)); }
NATIVE(jint, fakeAddScope, jlong clock, jint scope, jlong name, jlong offset, jlong half,
       jlong out) {
  return spanclock_fake_add_scope(at(clock), scope, at(name), offset, half, at(out));
}

NATIVE(jint, remoteOpen, jlong config, jlong scope, jlong out, jlong reason, jint size) {
  return spanclock_remote_open_scope(at(config), at(scope), at(out), at(reason), size);
}
NATIVE(void, remoteClose, jlong remote) { spanclock_remote_close(at(remote)); }
NATIVE(jint, remoteRead, jlong remote, jlong timeout, jlong out) {
  return spanclock_remote_read(at(remote), timeout, at(out));
}
NATIVE(jint, remoteNextToken, jlong remote, jlong after, jlong timeout, jlong out) {
  return spanclock_remote_next_token(at(remote), at(after), timeout, at(out),
                                     at(out + (jlong)sizeof(spanclock_id)));
}
NATIVE(jint, remoteNowUtc, jlong remote, jlong timeout, jlong out) {
  return spanclock_remote_now_utc(at(remote), timeout, at(out));
}
/* NOLINTEND(performance-no-int-to-ptr, readability-identifier-naming, misc-use-internal-linkage,
 * misc-unused-parameters) */
