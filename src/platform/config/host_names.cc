#include "platform/config/host_names.h"

#include "platform/os/resolve.h"

namespace sc {

void HostNames::note(const Member& member, const std::string& address,
                     const std::string& wan_address) {
  for (const auto& [number, text] :
       {std::pair{member.address, address}, std::pair{member.wan_address, wan_address}}) {
    const auto parts = split_host(text);
    if (parts && !parts->numeric()) names_.emplace(std::pair{member.id(), number}, text);
  }
}

std::string HostNames::text(const Member& member, const Address& address) const {
  const auto found = names_.find({member.id(), address});
  return found != names_.end() ? found->second : address.text();
}

}  // namespace sc
