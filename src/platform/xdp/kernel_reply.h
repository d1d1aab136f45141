#pragma once

// Turns a request into its reply, in place. The kernel's program runs this as
// C, where there is no libsodium. The tests run it as C++, and have a host open what it makes.

#include "prepared.h"

// NOLINTBEGIN(modernize-*, performance-enum-size, readability-implicit-bool-conversion)

#define SC_INLINE static inline __attribute__((always_inline))

// A packet's fields lie at any address. The kernel lets a program load them whole, but clang would
// load them byte by byte if it were told.
#ifdef __bpf__
#define SC_ANYWHERE __attribute__((may_alias))
#else
#define SC_ANYWHERE __attribute__((may_alias, aligned(1)))
#endif
typedef __u64 SC_ANYWHERE Packed64;
typedef __u32 SC_ANYWHERE Packed32;
typedef __u16 SC_ANYWHERE Packed16;

// Places in a packet, in bytes.
enum { kChannelAt = 1, kClusterAt = 2, kGenerationAt = 10, kHostKeyAt = 14, kAgeAt = 30 };
enum { kNonceAt = 22, kResumesMarkAt = 145 };
enum { kRequestChannel = 1 };

// SipHash-2-4 with 128 bits of output, after Aumasson and Bernstein's paper.
struct Sip {
  __u64 a, b, c, d;
};
struct Tag {
  __u64 low, high;
};

SC_INLINE __u64 rotated(__u64 word, int by) { return (word << by) | (word >> (64 - by)); }

SC_INLINE void sip_twice(struct Sip* s) {
#pragma GCC unroll 2
  for (int round = 0; round < 2; ++round) {
    s->a += s->b;
    s->c += s->d;
    s->b = rotated(s->b, 13) ^ s->a;
    s->d = rotated(s->d, 16) ^ s->c;
    s->a = rotated(s->a, 32) + s->d;
    s->c += s->b;
    s->b = rotated(s->b, 17) ^ s->c;
    s->d = rotated(s->d, 21) ^ s->a;
    s->c = rotated(s->c, 32);
  }
}

SC_INLINE struct Sip sip_start(struct Tag key) {
  const struct Sip start = {key.low ^ 0x736f6d6570736575, key.high ^ 0x646f72616e646f6d ^ 0xee,
                            key.low ^ 0x6c7967656e657261, key.high ^ 0x7465646279746573};
  return start;
}

SC_INLINE void sip_add(struct Sip* s, __u64 word) {
  s->d ^= word;
  sip_twice(s);
  s->a ^= word;
}

// After that many whole words.
SC_INLINE struct Tag sip_finish(struct Sip* s, __u64 words) {
  struct Tag tag = {0, 0};
  sip_add(s, 8 * words << 56);
  s->c ^= 0xee;
  sip_twice(s);
  sip_twice(s);
  tag.low = s->a ^ s->b ^ s->c ^ s->d;
  s->b ^= 0xdd;
  sip_twice(s);
  sip_twice(s);
  tag.high = s->a ^ s->b ^ s->c ^ s->d;
  return tag;
}

// Whether it is a request to this cluster with a true pass. If so, `key` is the host's.
SC_INLINE int has_pass(const struct Prepared* prepared, const __u8* request, struct Tag* key) {
  const __u8* reply = (const __u8*)prepared->reply;
  const Packed64* words = (const Packed64*)request;
  if (request[0] != reply[0] || request[kChannelAt] != kRequestChannel ||
      *(const Packed64*)(request + kClusterAt) != *(const Packed64*)(reply + kClusterAt) ||
      (words[kPassWord] | words[kPassWord + 1]) == 0) {
    return 0;
  }
  const __u64 generation = *(const Packed32*)(request + kGenerationAt);
  const struct KernelKey* master = &prepared->masters[0];
  if (master->generation != generation) master = &prepared->masters[1];
  if (master->generation != generation) return 0;
  const struct Tag secret = {master->secret[0], master->secret[1]};
  struct Sip s = sip_start(secret);
  sip_add(&s, *(const Packed64*)(request + kHostKeyAt));
  *key = sip_finish(&s, 1);

  s = sip_start(*key);
  for (int n = 0; n < kPassCoversWords; ++n) sip_add(&s, words[n]);
  const struct Tag pass = sip_finish(&s, kPassCoversWords);
  return ((pass.low ^ words[kPassWord]) | (pass.high ^ words[kPassWord + 1])) == 0;
}

// 0 past the end. It serves for flags, and for counts, of which none in such a request exceeds 255.
SC_INLINE __u32 byte_at(const __u8* request, __u32 at, const __u8* end) {
  const __u8* byte = request + at;
  return byte + 1 <= end ? *byte : 0;
}

// As `HostRequest::is_of_old_agent`. Such a request has a pass, but ends before the attendance.
SC_INLINE int is_of_old_agent(const __u8* request, const __u8* end) {
  enum { kHostAt = 30, kSiteAt = 38, kCardAt = 231 };
  enum { kCount = 2, kCardId = 8, kCardNumbers = 11, kPresent = 24, kRateAndTrip = 12 };
  enum { kCardStrings = 3, kLaterOfOldAgent = 8 };
  if (*(const Packed64*)(request + kHostAt) == 0 || *(const Packed64*)(request + kSiteAt) == 0)
    return 0;
  __u32 at = kCardAt + 1;
  if (request[kCardAt]) {
    at += kCardId;
    for (int n = 0; n < kCardStrings; ++n) at += kCount + byte_at(request, at, end);
    at += kCardNumbers;
    at += kCount + byte_at(request, at, end);
  }
  at += 1 + (byte_at(request, at, end) ? kPresent : 0) + kRateAndTrip;
  return byte_at(request, at, end) <= kLaterOfOldAgent;
}

// As `HostRequest::takes_leases` and `HostReply::packed_resumes`.
SC_INLINE int can_read_reply(const struct Prepared* prepared, const __u8* request) {
  return request[kNonceAt] % 2 == 0 || ((const __u8*)prepared->reply)[kResumesMarkAt] < 0x80;
}

SC_INLINE int is_fresh(const struct Prepared* prepared, __u64 now_ns) {
  return now_ns >= prepared->after_ns && now_ns - prepared->before_ns < kPreparedNs;
}

// Bounds on the counter's advance from the prepared reply's instant to `now_ns`: the least in the
// low half, and the most in the high one. The spare nanoseconds cover each clock's rounding.
SC_INLINE __u64 age_at(const struct Prepared* prepared, __u64 now_ns) {
  enum { kSpareNs = 4 };
  const __u32 shorter = now_ns - prepared->after_ns;
  const __u32 longer = now_ns - prepared->before_ns;
  const __u32 least = shorter - shorter / (kSlewParts + 1);
  const __u64 most = longer + longer / (kSlewParts - 1) + kSpareNs;
  return (least > kSpareNs ? least - kSpareNs : 0) | most << 32;
}

// `packet` has kPacketWords. It arrived before `now_ns` was read, which the prepared reply covers.
// Returns whether it is now the reply; otherwise it is unchanged.
SC_INLINE int reply_under(const struct Prepared* prepared, __u64 now_ns, __u8* packet) {
  struct Tag key = {0, 0};
  if (!can_read_reply(prepared, packet) || !has_pass(prepared, packet, &key)) return 0;
  const __u8* reply = (const __u8*)prepared->reply;
  Packed64* words = (Packed64*)packet;
  packet[kChannelAt] = reply[kChannelAt];
#pragma GCC unroll 44
  for (int n = kAgeAt / 8 + 1; n < kMacWord; ++n) words[n] = prepared->reply[n];
  *(Packed64*)(packet + kAgeAt) = age_at(prepared, now_ns);

  struct Sip s = sip_start(key);
  for (int n = 0; n < kMacCoversWords; ++n) sip_add(&s, words[n]);
  for (int n = 0; n < kDigestWords; ++n) sip_add(&s, prepared->digest[n]);
  const struct Tag mac = sip_finish(&s, kMacCoversWords + kDigestWords);
  words[kMacWord] = mac.low;
  words[kMacWord + 1] = mac.high;
  return 1;
}

// NOLINTEND(modernize-*, performance-enum-size, readability-implicit-bool-conversion)
