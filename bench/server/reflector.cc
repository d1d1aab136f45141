#include "reflector.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <sys/mman.h>

#include <atomic>

#include "common/base/check.h"
#include "protocol/sync/messages.h"

namespace sc::test {
namespace {

constexpr size_t kHeaders = kRequestFrame - kTimePacket;

template <class T>
std::shared_ptr<T> map_into_memory(const bpf_map* map) {
  const size_t size = sizeof(T) * bpf_map__max_entries(map);
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, bpf_map__fd(map), 0);
  check(memory != MAP_FAILED, "a BPF map can be mapped");
  return {static_cast<T*>(memory), [size](T* start) { munmap(start, size); }};
}

}  // namespace

Reflector::Reflector(const Interface& interface, const Flow& flow) : flow_(flow) {
  const std::unique_ptr<bpf_object, decltype(&bpf_object__close)> object(
      bpf_object__open(REFLECT_OBJECT), bpf_object__close);
  check(object != nullptr, "the askers' XDP program has been built");
  bpf_map* copies = bpf_object__find_map_by_name(object.get(), "copies");
  check(bpf_map__set_max_entries(copies, interface.queues) == 0 &&
            bpf_object__load(object.get()) == 0,
        "the askers' XDP program loads");
  copies_ = map_into_memory<Copies>(copies);
  reflection_ =
      map_into_memory<Reflection>(bpf_object__find_map_by_name(object.get(), "reflection"));
  std::memcpy(&reflection_->own_ip, std::span{flow.from.ip}.last<4>().data(), 4);
  link_ = Fd(bpf_link_create(bpf_program__fd(bpf_object__next_program(object.get(), nullptr)),
                             interface.index, BPF_XDP, nullptr));
  check(static_cast<bool>(link_), "a veth takes an XDP program");
}

void Reflector::reflect(std::span<const Bytes> requests) {
  check(requests.size() <= kMostRequests, "the requests have room");
  for (size_t n = 0; n < requests.size(); ++n) {
    check(write_frame(flow_, requests[n], reflection_->frames[n].bytes) == kRequestFrame,
          "every request has one size");
  }
  std::atomic_ref(reflection_->requests).store(requests.size());
}

size_t Reflector::take(unsigned queue, const std::function<void(ByteView)>& inspect) {
  Copies& own = copies_.get()[queue];
  const __u64 read = own.read.value;
  const __u64 written = std::atomic_ref(own.written.value).load();
  for (__u64 n = read; n < written; ++n) {
    const FrameCopy& copy = own.frames[n % kCopies];
    inspect(
        ByteView{copy.bytes}.first(std::min<size_t>(copy.size, kRequestFrame)).subspan(kHeaders));
  }
  if (written > read) std::atomic_ref(own.read.value).store(written);
  return written - read;
}

uint64_t Reflector::reflected(unsigned queue) const {
  return std::atomic_ref(copies_.get()[queue].reflected.value).load();
}

uint64_t Reflector::retired(unsigned queue) const {
  return std::atomic_ref(copies_.get()[queue].retired.value).load();
}

}  // namespace sc::test
