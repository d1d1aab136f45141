#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/advice.h"
#include "cli/fields.h"
#include "cli/local_cluster.h"
#include "cli/session.h"
#include "os/resolve.h"

namespace sc::cli {
namespace {

Layout layout_of(const MemberOptions& options) {
  return Layout(options.dir.empty() ? absolute(Path(options.config)).parent_path()
                                    : Path(options.dir));
}

// The server as an earlier try of the same command described it, if there was one.
std::optional<Member> laid_out(const Layout& layout, const std::string& name) {
  const auto config = load_server_config(layout.server_config(name));
  return config ? std::optional(config->self) : std::nullopt;
}

Result<Member> describe_joiner(const MemberOptions& options, const Layout& layout) {
  if (!options.address.empty()) {
    return make_member(options.name, options.site, options.address, options.wan_address);
  }
  if (!LocalCluster::found_in(layout)) return fail("--address is required");
  if (const auto earlier = laid_out(layout, options.name)) {
    return make_member(options.name, options.site, earlier->address.text(), "");
  }
  return LocalCluster::load(layout)
      .and_then(&LocalCluster::free_address)
      .and_then([&](const Address& address) {
        return make_member(options.name, options.site, address.text(), "");
      });
}

Result<> check_fit(const Member& joiner, const Roster& roster) {
  const Member* holder = roster.find(joiner.id());
  if (holder != nullptr && *holder != joiner) {
    return fail(
        "'{}' is a member already, in site {} at {}; to move it, change `address` in its "
        "server.toml and restart it",
        holder->name, holder->site, holder->address.text());
  }
  if (holder != nullptr) return validate(roster);
  // It may be meant, with `listen` on every server, as when a cluster moves to IPv6.
  if (const auto reach = check_reach({roster.members.front(), joiner}); !reach) {
    warn(reach.error() + ", or set listen = \"[::]:PORT\" on each");
  }
  Roster grown = roster;
  grown.members.push_back(joiner);
  auto sound = validate_change(roster, grown);
  if (sound) sound = check_name(joiner.name);
  if (sound) sound = check_name(joiner.site);
  if (sound) warn_of_new_sources(roster, grown);
  return sound;
}

Result<> write_files(const Layout& layout, const Member& joiner, ClusterId cluster,
                     const Roster& roster, const HostNames& names) {
  const auto keys = load_server_keys(layout.cluster_keys());
  if (!keys) {
    return fail("{}\nGive the folder from `spanclock init` with --dir, or pass --no-files.",
                keys.error());
  }
  if (keys->cluster != cluster) return fail("{} holds another cluster", layout.folder().native());
  const auto earlier = laid_out(layout, joiner.name);
  if (earlier && *earlier != joiner) {
    return fail("{} describes another server, in site {} at {}; delete that folder first",
                layout.server_folder(joiner.name).native(), earlier->site, earlier->address.text());
  }
  if (earlier) return {};
  if (!LocalCluster::found_in(layout))
    return lay_out_joiner(layout, joiner, roster.members, {.host_names = names});
  return LocalCluster::load(layout).and_then(
      [&](const LocalCluster& local) { return local.lay_out_joiner(joiner, roster.members); });
}

ExitCode report_joiner(const MemberOptions& options, const Member& joiner, const Path& config,
                       bool answers) {
  if (options.json) {
    print_json({{"server", member_json(joiner)},
                {"added", !options.files_only},
                {"config", options.no_files ? Json() : Json(config)}});
  } else if (options.files_only) {
    say("Once it runs, repeat this command without --files-only.");
  } else {
    say("{} is a member, in site {} at {}.{}", joiner.name, joiner.site, joiner.address.text(),
        answers ? "" : " It doesn't answer yet, and counts as a failed one until it does.");
  }
  return ExitCode::ok;
}

ExitCode add(const MemberOptions& options, const Member& joiner, Session& session, Roster roster) {
  const Layout layout = layout_of(options);
  const Path config = layout.server_config(joiner.name);
  if (const auto fits = check_fit(joiner, roster); !fits)
    return complain(ExitCode::failed, fits.error());
  if (!options.no_files) {
    const bool is_new = !laid_out(layout, joiner.name);
    HostNames names;
    names.note(joiner, options.address, options.wan_address);
    const auto written = write_files(layout, joiner, session.cluster(), roster, names);
    if (!written) return complain(ExitCode::bad_input, written.error());
    if (is_new || options.files_only) {
      note(fmt::format(
          "The server's files are in {}. It starts with:\n  spanclock-server --config {}",
          layout.server_folder(joiner.name).native(), shell_word(config.native())));
    }
  }
  if (options.files_only) return report_joiner(options, joiner, config, false);
  if (const AdminResult added = session.run(AddMember{joiner}); !added)
    return complain(added.error());
  roster.members.push_back(joiner);
  session.remember(roster.members);
  // Only the text depends on this look, which takes a while if any member is silent.
  const auto answers = [&] {
    session.restart_timeout();
    const AdminResult view = session.run(Look{});
    return view && view->status_of(joiner.id()) != nullptr;
  };
  return report_joiner(options, joiner, config, !options.json && answers());
}

// The steerer holds back a change that would cost the majority, but only once it has noticed who is
// silent. Waiting for every member first gives it the time, if one has only just died.
constexpr auto kBeforeChange = Survey::Extent::everyone;

}  // namespace

ExitCode run_member_add(const MemberOptions& options) {
  limit_look_ups(options.timeout / 2);
  const auto joiner = describe_joiner(options, layout_of(options));
  if (!joiner) return complain(ExitCode::bad_input, joiner.error());
  return with_view(options, kBeforeChange, [&](Session& session, const ClusterView& view) {
    return add(options, *joiner, session, view.roster);
  });
}

ExitCode run_member_remove(const MemberOptions& options) {
  return with_view(options, kBeforeChange, [&](Session& session, const ClusterView& view) {
    // A former member is a retry, which goes to the steerer like the first try: the roster that
    // lacks it may not be saved yet. Any other unknown name is taken for a slip of the pen.
    if (!session.has_seen(options.name) && !options.if_present) {
      return complain(ExitCode::failed, no_such_server(options.name, view.roster));
    }
    // A steerer of the last release doesn't check this. Only a steerer knows the roster for sure.
    Roster shrunk = view.roster;
    std::erase_if(shrunk.members, [&](const Member& old) { return old.name == options.name; });
    shrunk.settings.anchor_sites.clear();  // the steerer drops a site that is left empty
    if (const auto sound = validate_change(view.roster, shrunk);
        !sound && view.steerer() != nullptr)
      return complain(ExitCode::failed, sound.error());
    const AdminResult removed = session.run(RemoveMember{options.name});
    if (!removed) return complain(removed.error());
    warn_of_new_sources(view.roster, shrunk);
    if (options.json) {
      print_json({{"removed", options.name}});
    } else {
      say("{} is no longer a member. If it still runs, stop it.", options.name);
    }
    return ExitCode::ok;
  });
}

ExitCode run_member_list(const AdminOptions& options) {
  return with_view(
      options, Survey::Extent::steerer, [&](Session& /*session*/, const ClusterView& view) {
        if (view.steerer() == nullptr)
          warn("no steerer is in office, so this list may be out of date");
        Json members = Json::array();
        std::vector<Row> rows{{"SERVER", "SITE", "ADDRESS", "FROM OTHER SITES"}};
        for (const Member& member : view.roster.members) {
          members.push_back(member_json(member));
          rows.push_back(
              {member.name, member.site, member.address.text(), member.wan_address.text()});
        }
        if (options.json) {
          print_json({{"roster_version", view.roster.version}, {"members", members}});
        } else {
          print(table_text(rows));
        }
        return ExitCode::ok;
      });
}

}  // namespace sc::cli
