#include "rig/rig.h"

#include "platform/os/entropy.h"
#include "platform/os/udp.h"

namespace sc::test {
namespace {

constexpr size_t kJoiners = 2;

}  // namespace

Rig::Rig(RigOptions options)
    : options_(std::move(options)),
      clocks_(
          must(SoftwareClocks::open_or_create(memory_ / "clocks", options_.servers + kJoiners))),
      addresses_(must(free_server_addresses(options_.ip, options_.servers + kJoiners))) {
  std::ranges::transform(options_.places, addresses_.begin(), &Place::address);
  while (size() < options_.servers) add_member(addresses_[size()]);
  if (members_.size() == 1) options_.settings.unmasked_sites = {kSite};
  const Description description{{.settings = options_.settings, .members = members_}, {kSite}};
  must(lay_out_cluster(layout_, description, layout_options()));
}

std::string Rig::fake_vmclock(const TempFolder& folder) {
  Bytes device = encode(std::array<uint32_t, 3>{0x4b4c4356, 4096, 1});  // magic, size, version
  device.resize(4096);
  return folder.write("vmclock", as_text(device));
}

void Rig::add_member(const Address& address) {
  members_.push_back({fmt::format("s{}", size()), kSite, address, address});
  processes_.emplace_back();
}

LayoutOptions Rig::layout_options() const {
  return {.sync = Sync::none, .adjust_server = [this](ServerConfig& config) {
            const size_t server = index_of(config.self.id());
            config.note_dir = notes(server);
            config.reply_threads = 2;
            config.http.reset();
            config.events = events(server);
            if (options_.software_clocks) config.software_clock = clocks_.name(server);
            if (options_.adjust) options_.adjust(config);
          }};
}

size_t Rig::lay_out_joiner() {
  add_member(addresses_.at(size()));
  must(sc::lay_out_joiner(layout_, members_.back(), members_, layout_options()));
  return size() - 1;
}

size_t Rig::index_of(ServerId server) const {
  return std::ranges::find(members_, server, &Member::id) - members_.begin();
}

std::string Rig::log(size_t server) const {
  return read_file(config_file(server).replace_filename("log")).value_or("");
}

void Rig::start(size_t server) {
  std::vector<std::string> argv;
  if (server < options_.places.size()) argv = options_.places[server].launcher;
  argv.insert(argv.end(), {options_.program, "--config", config_file(server)});
  processes_.at(server) =
      must(Child::spawn(argv, {.output = config_file(server).replace_filename("log")}));
}

void Rig::start_all() {
  for (size_t server = 0; server < size(); ++server) start(server);
  if (!std::exchange(founded_, true)) found();
}

void Rig::found() const {
  must(administer(Found{}).map_error([](const AdminError& error) { return error.text; }));
}

std::optional<HostReply> Rig::ask(size_t server, const HostKeys& keys, Duration patience) {
  const UdpSocket socket = must(UdpSocket::open(kAnyAddress));
  const HostRequest request{.nonce = random_u64(), .site = id_of(kSite)};
  socket.send(member(server).address, seal_request(request, keys));
  ReceiveBuffer buffer(1);
  wait_readable(socket.fd(), patience);
  const auto packets = socket.receive(buffer);
  if (packets.empty() || packets[0].from != member(server).address) return std::nullopt;
  auto reply = open_reply(packets[0].bytes, keys);
  if (!reply || reply->nonce != request.nonce) return std::nullopt;
  if (reply->offer == Offer::time) {
    ++answers_;
    if (reply->times.cluster().answer.latest_at_receipt < highest_lower_edge_) ++misordered_;
    highest_lower_edge_ =
        std::max(highest_lower_edge_, reply->times.cluster().answer.earliest_at_reply);
  }
  return reply;
}

bool Rig::serves(size_t server) {
  const auto reply = ask(server, must(load_host_keys(layout_.host_keys(kSite))));
  return reply && reply->offer == Offer::time;
}

bool Rig::all_serve() {
  for (size_t server = 0; server < size(); ++server) {
    if (!serves(server)) return false;
  }
  return true;
}

AdminResult Rig::administer(const Goal& goal, Duration timeout) const {
  return AdminClient(must(load_admin_target(layout_.admin_config()))).run(goal, timeout);
}

std::optional<size_t> Rig::steerer() const {
  std::optional<size_t> found;
  const bool named = eventually([&] {
    const auto view = administer(Look{Survey::Extent::steerer}, 1s);
    if (view && view->steerer()) found = index_of(view->steerer()->id());
    return found.has_value();
  });
  return named ? found : std::nullopt;
}

uint64_t Rig::resident(size_t server) {
  const auto status = must(read_file(fmt::format("/proc/{}/status", process(server).pid())));
  const std::string_view label = "RssAnon:";
  return std::stoull(status.substr(status.find(label) + label.size()));
}

}  // namespace sc::test
