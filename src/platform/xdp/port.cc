#include "platform/xdp/port.h"

#include <arpa/inet.h>
#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <sys/mman.h>

#include "platform/xdp/redirect.h"

asm(".pushsection .rodata\n"
    ".balign 8\n"
    "spanclock_bpf_begin: .incbin \"" BPF_OBJECT
    "\"\n"
    "spanclock_bpf_end:\n"
    ".popsection");
// NOLINTNEXTLINE(modernize-avoid-c-arrays): only the assembler knows the size
extern "C" [[gnu::visibility("hidden")]] const char spanclock_bpf_begin[], spanclock_bpf_end[];

namespace sc {
namespace {

using Object = std::unique_ptr<bpf_object, decltype(&bpf_object__close)>;

// Only the interface's own addresses: a request for another may have had a VLAN tag.
std::vector<Destination> destinations_of(const Interface& interface, const Address& local) {
  const bool any_v4 = local.ip == Address::v4(INADDR_ANY, 0).ip;
  std::vector<Destination> all;
  for (const Ip& ip : interface.ips) {
    if (local.ip != ip && local.ip != Ip{} && !(any_v4 && Address{ip}.is_v4())) continue;
    Destination& one = all.emplace_back(Destination{.port = htons(local.port)});
    std::ranges::copy(interface.link_address, one.link_address);
    std::ranges::copy(ip, one.ip);
  }
  return all;
}

Result<Object> load(std::span<const Destination> destinations, std::span<const XdpQueue> queues) {
  libbpf_set_print(nullptr);  // it would write to stderr, which may block
  Object object(
      bpf_object__open_mem(spanclock_bpf_begin, spanclock_bpf_end - spanclock_bpf_begin, nullptr),
      bpf_object__close);
  if (!object) return fail("can't read the XDP program: {}", last_error());
  bpf_map* wanted = bpf_object__find_map_by_name(object.get(), "destinations");
  bpf_map* sockets = bpf_object__find_map_by_name(object.get(), "queues");
  bpf_map* preparations = bpf_object__find_map_by_name(object.get(), "preparations");
  bool loaded = bpf_map__set_max_entries(wanted, destinations.size()) == 0 &&
                bpf_map__set_max_entries(sockets, queues.size()) == 0 &&
                bpf_map__set_max_entries(preparations, queues.size()) == 0 &&
                bpf_object__load(object.get()) == 0;
  for (const Destination& destination : destinations) {
    const uint8_t unused = 0;
    loaded =
        loaded && bpf_map_update_elem(bpf_map__fd(wanted), &destination, &unused, BPF_ANY) == 0;
  }
  for (uint32_t queue = 0; queue < queues.size(); ++queue) {
    const int fd = queues[queue].fd();
    loaded = loaded && bpf_map_update_elem(bpf_map__fd(sockets), &queue, &fd, BPF_ANY) == 0;
  }
  if (!loaded) {
    return fail("can't load the XDP program: {}; that takes CAP_BPF, CAP_PERFMON and CAP_NET_ADMIN",
                last_error());
  }
  return object;
}

Result<std::vector<Preparer>> lessors_of(const Object& object, size_t queues) {
  const auto machine = TRY(Machine::identify());
  const size_t size = queues * sizeof(Preparations);
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED,
                      bpf_object__find_map_fd_by_name(object.get(), "preparations"), 0);
  if (memory == MAP_FAILED) return fail("can't map the XDP program's memory: {}", last_error());
  const std::shared_ptr<Preparations> all(static_cast<Preparations*>(memory),
                                          [size](Preparations* start) { munmap(start, size); });
  std::vector<Preparer> preparers;
  while (preparers.size() < queues) {
    preparers.emplace_back(std::shared_ptr<Preparations>(all, all.get() + preparers.size()),
                           machine);
  }
  return preparers;
}

Result<Fd> attach(const Object& object, const Interface& interface) {
  const int program = bpf_program__fd(bpf_object__next_program(object.get(), nullptr));
  Fd link(bpf_link_create(program, interface.index, BPF_XDP, nullptr));
  if (link) return link;
  if (errno == EBUSY || errno == EEXIST) return fail("it has another XDP program");
  return fail(
      "its driver refuses the XDP program: {}; many do if the MTU is over about 3,500 bytes",
      last_error());
}

}  // namespace

Result<XdpPort> XdpPort::open(const std::string& interface, const Address& local) {
  const auto found = TRY(Interface::find(interface));
  const auto destinations = destinations_of(found, local);
  if (destinations.empty()) return fail("it has no address that {} covers", local.text());
  XdpPort port;
  while (port.queues.size() < found.queues) {
    auto queue = TRY(XdpQueue::open(found, port.queues.size()));
    port.queues.push_back(std::move(queue));
  }
  const auto object = TRY(load(destinations, port.queues));
  port.link = TRY(attach(object, found));
  if (!found.sends_xdp_frames()) return port;
  port.preparers = TRY(lessors_of(object, found.queues));
  return port;
}

}  // namespace sc
