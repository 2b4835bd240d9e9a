#include "inquiry/custody/manifest.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "common/base/text.h"
#include "device/roster/signed_roster.h"
#include "inquiry/order.h"

namespace meshtime::inquiry {
namespace {

using Fields = std::vector<std::string>;
using std::to_string;

constexpr std::string_view kFirstLine = "meshtime manifest ";
constexpr std::size_t kSaltDigits = 32;

template <class Number>
Number number(const std::string& text, int base = 10) {
  return parse_number<Number>(text, base).value_or(0);
}

Fields fields_of(const Finding& finding) {
  return {"finding",
          to_string(finding.log.device),
          to_hex(finding.log.boot),
          finding.log.stream == Stream::journal ? "journal" : "stamps",
          to_string(finding.first),
          to_string(finding.last),
          finding.stamp ? to_string(*finding.stamp) : "",
          to_string(finding.when.earliest.ns),
          to_string(finding.when.latest.ns),
          std::string(name(finding.kind)),
          finding.detail};
}

Finding finding_from(const Fields& fields) {
  Finding finding{.log = {number<DeviceId>(fields[1]), number<BootId>(fields[2], 16),
                          fields[3] == "journal" ? Stream::journal : Stream::stamps},
                  .first = number<Seq>(fields[4]),
                  .last = number<Seq>(fields[5]),
                  .stamp = parse_number<std::size_t>(fields[6]),
                  .detail = fields[10],
                  .when = {{number<Nanos>(fields[7])}, {number<Nanos>(fields[8])}}};
  for (std::size_t kind = 0; kind < kFindingKinds; ++kind) {
    if (name(static_cast<FindingKind>(kind)) == fields[9]) finding.kind = static_cast<FindingKind>(kind);
  }
  return finding;
}

/// What a manifest says of one device beside its items. False for any other line.
bool take_remark(const Fields& fields, Manifest::Share& share) {
  if (fields[0] == "finding" && fields.size() == 11) {
    share.findings.push_back(finding_from(fields));
  } else if ((fields[0] == "unbroken" || fields[0] == "rewound") && fields.size() == 5) {
    Stretches& start = share.stretches[number<BootId>(fields[2], 16)];
    (fields[0] == "unbroken" ? start.unbroken : start.rewound)
        .push_back({{number<Nanos>(fields[3])}, {number<Nanos>(fields[4])}});
  } else if (fields[0] == "unheeded" && fields.size() == 3) {
    share.unheeded.insert(number<DeviceId>(fields[2]));
  } else if (fields[0] == "tries" && fields.size() == 3) {
    std::set<StampId>& tries = share.tries.emplace_back();
    for (const std::string& id : split_text(fields[2], ' '))
      tries.insert(parse_stamp_id(id).value_or(StampId{}));
  } else {
    return false;
  }
  return true;
}

Digest digest_from(const std::string& hex) {
  return Reader(from_hex(hex).value_or(Bytes())).array<sizeof(Digest)>();
}

Summary summary_from(const std::string& hex) {
  const Bytes bytes = from_hex(hex).value_or(Bytes());
  Reader in(bytes);
  return read_summary(in);
}

std::string hex_of(const Summary& summary) {
  Writer out;
  write_summary(out, summary);
  return to_hex(out.view());
}

/// A line that is malformed changes nothing, or is written back differently.
void take_line(const std::string& line, Manifest& manifest) {
  const Fields fields = split_text(line, '\t');
  if (line.starts_with(kFirstLine)) {
    manifest.version = std::clamp(number<int>(line.substr(kFirstLine.size())), 1, manifest.version);
  } else if (manifest.version > 1 && line == "astray") {
    manifest.astray = true;
  } else if (fields[0] == "roster" && fields.size() == 3) {
    manifest.roster_version = number<std::uint32_t>(fields[1]);
    manifest.roster = digest_from(fields[2]);
  } else if (fields[0] == "source" && fields.size() > 1) {
    manifest.sources.push_back(parse_source(line.substr(fields[0].size() + 1)));
  } else if (fields[0] == "sources" && fields.size() == 4) {
    manifest.source_list.count = number<std::uint64_t>(fields[1]);
    manifest.source_list.last_taken = fields[2];
    manifest.source_list.digest = digest_from(fields[3]);
  } else if (manifest.version > 2 && fields[0] == "extends" && fields.size() == 3) {
    manifest.extends = {digest_from(fields[1]), number<std::uint64_t>(fields[2])};
  } else if (fields[0] == "device" && fields.size() == 4) {
    Manifest::Share& share = manifest.shares[number<DeviceId>(fields[1])];
    share.items = summary_from(fields[2]);
    share.timeless = number<std::uint64_t>(fields[3]);
  } else if (manifest.version > 2 && fields[0] == "account" && fields.size() == 3) {
    manifest.shares[number<DeviceId>(fields[1])].account = summary_from(fields[2]);
  } else if (fields.size() > 1 && (manifest.version > 1 || fields[0] == "finding")) {
    take_remark(fields, manifest.shares[number<DeviceId>(fields[1])]);
  }
}

std::vector<std::string> stretch_lines(DeviceId device, const StretchesByStart& stretches) {
  std::vector<std::string> lines;
  for (const auto& [boot, start] : stretches) {
    for (const auto& [word, spans] : {std::pair("unbroken", &start.unbroken), {"rewound", &start.rewound}}) {
      for (const Interval<Counter>& span : *spans)
        lines.push_back(
            fmt::format("{}\t{}\t{}\t{}\t{}", word, device, to_hex(boot), span.earliest.ns, span.latest.ns));
    }
  }
  return lines;
}

std::string unheeded_line(DeviceId device, DeviceId witness) {
  return fmt::format("unheeded\t{}\t{}", device, witness);
}

std::string source_lines(const std::vector<Provenance>& sources) {
  std::string text;
  for (const Provenance& source : sources) text += fmt::format("source\t{}\n", to_line(source));
  return text;
}

Summary root_over(const std::vector<Statement>& statements, const std::vector<Page>& pages = {}) {
  std::vector<Summary> leaves;
  std::ranges::transform(statements, std::back_inserter(leaves), &Statement::summary);
  std::ranges::transform(pages, std::back_inserter(leaves), &Page::root);
  return root_of(leaves);
}

/// Each list grows at its end, so it is cut into pages from its start. What is left comes last.
std::vector<Page::Content> cut_into_pages(const Manifest::Share& share) {
  constexpr auto kFull = static_cast<std::ptrdiff_t>(Page::kStatements);
  std::vector<Page::Content> pages;
  Page::Content rest{.tries = share.tries};
  for (auto next = share.findings.begin(); next != share.findings.end();) {
    if (share.findings.end() - next >= kFull && next[kFull - 1].kind == next->kind &&
        next[kFull - 1].log == next->log) {
      pages.push_back({{next, next + kFull}});
      next += kFull;
    } else {
      rest.findings.push_back(*next++);
    }
  }
  for (const auto& [boot, start] : share.stretches) {
    auto next = start.unbroken.begin();
    for (; start.unbroken.end() - next > kFull; next += kFull)
      pages.emplace_back().stretches[boot].unbroken.assign(next, next + kFull);
    rest.stretches[boot] = {{next, start.unbroken.end()}, start.rewound};
  }
  pages.push_back(std::move(rest));
  return pages;
}

Digest digest_of(const Page::Content& content) {
  Writer all;
  if (content.secret) all.raw(*content.secret);
  const auto add = [&](auto... numbers) { (all.word(static_cast<std::uint64_t>(numbers)), ...); };
  for (const Finding& each : content.findings) {
    add(each.log.boot, each.log.stream, each.first, each.last, each.stamp.value_or(SIZE_MAX), each.kind,
        each.when.earliest.ns, each.when.latest.ns);
    all.sized(bytes_of(each.detail));
  }
  for (const auto& [boot, start] : content.stretches) {
    add(boot);
    all.raw({reinterpret_cast<const std::uint8_t*>(start.unbroken.data()),
             std::span(start.unbroken).size_bytes()});
  }
  return sha256(all.view());
}

}  // namespace

Manifest::SourceList::SourceList(const std::vector<Provenance>& sources)
    : count(sources.size()), digest(sha256(bytes_of(source_lines(sources)))) {
  for (const Provenance& source : sources) last_taken = std::max(last_taken, source.taken);
}

void Manifest::add_source(Provenance source) {
  sources.push_back(std::move(source));
  source_list = SourceList(sources);
}

std::optional<Digest> Manifest::secret() const {
  // An archive's digest is its root, which may be public.
  const auto first = std::ranges::find_if(
      sources, [](const Provenance& each) { return each.digest && each.kind != "archive"; });
  return first == sources.end() ? std::nullopt
                                : std::optional(sha256(bytes_of("secret\t" + to_line(*first))));
}

bool take_statement(const std::string& line, DeviceId device, Manifest::Share& share) {
  const Fields fields = split_text(line, '\t');
  if (fields.size() < 5 || fields[4] != to_string(device) ||
      !take_remark({fields.begin() + 3, fields.end()}, share))
    return false;
  const std::string audience = split_text(fields[0], ' ')[0];
  const Summary summary{.digest = statement_digest(line),
                        .reach = {{number<Nanos>(fields[1])}, {number<Nanos>(fields[2])}},
                        .of_device = audience == "device",
                        .of_mine = audience == "mine"};
  share.statements.push_back({line, summary});
  if (fields[3] == "finding") share.statements.back().finding = share.findings.back();
  if (fields[3] == "unbroken") {
    const auto boot = number<BootId>(fields[5], 16);
    share.statements.back().unbroken = {boot, share.stretches[boot].unbroken.back()};
  }
  return summary.of_device || summary.of_mine;
}

std::vector<Statement> statements_of(DeviceId device, const Page::Content& content) {
  Manifest::Share share;
  const auto state = [&](bool to_all, Interval<MeshTime> reach, const std::string& remark) {
    const std::string rest = fmt::format("\t{}\t{}\t{}", reach.earliest.ns, reach.latest.ns, remark);
    const std::string salt =
        content.secret ? ' ' + to_hex(sha256(bytes_of(to_hex(*content.secret) + rest))).substr(0, kSaltDigits)
                       : "";
    take_statement((to_all ? "mine" : "device") + salt + rest, device, share);
  };
  for (std::size_t each = 0; each < content.findings.size(); ++each)
    state(bears_on_all_devices(content.findings[each]), content.reaches.at(each),
          join_fields(fields_of(content.findings[each])));
  // To leave out an unbroken stretch only claims less.
  for (const std::string& line : stretch_lines(device, content.stretches))
    state(false, line.starts_with("unbroken") ? Summary{}.reach : kAllTime, line);
  for (const std::set<StampId>& tries : content.tries) {
    std::string ids;
    for (const StampId& id : tries) ids += ' ' + to_string(id);
    state(false, kAllTime, fmt::format("tries\t{}\t{}", device, ids.substr(1)));
  }
  return std::move(share.statements);
}

std::string text_of(const std::vector<Statement>& statements) {
  std::string text;
  for (const Statement& statement : statements) text += statement.line + '\n';
  return text;
}

void give_account(DeviceId device, Manifest::Share& share, const Manifest::ReachOf& reach_of,
                  const std::optional<Digest>& secret, KnownPages& known) {
  const KnownPages earlier = std::exchange(known, {});
  std::vector<Page::Content> contents = cut_into_pages(share);
  for (Page::Content& content : contents) content.secret = secret;
  const auto state = [&](Page::Content& content) {
    std::ranges::transform(content.findings, std::back_inserter(content.reaches), reach_of);
    return statements_of(device, content);
  };
  share.statements = state(contents.back());
  contents.pop_back();
  for (Page::Content& content : contents) {
    const Digest digest = digest_of(content);
    const auto same = earlier.find(digest);
    const Summary root = same != earlier.end() ? same->second.first : root_over(state(content));
    if (same != earlier.end()) content.reaches = same->second.second;
    known[digest] = {root, content.reaches};
    share.pages.push_back({root, std::make_shared<const Page::Content>(std::move(content))});
  }
  if (!share.statements.empty() || !share.pages.empty())
    share.account = root_over(share.statements, share.pages);
}

bool open_pages(DeviceId device, Manifest::Share& share, const std::vector<Page>& fresh,
                const std::optional<Digest>& secret, const std::function<std::string(const Page&)>& read) {
  std::map<Digest, std::shared_ptr<const Page::Content>> known;
  for (const Page& page : fresh) known[page.root.digest] = page.content;
  for (Page& page : share.pages) {
    page.content = known[page.root.digest];
    if (!page.content) {
      Manifest::Share its;
      for (const std::string& line : split_text(read(page), '\n')) take_statement(line, device, its);
      Page::Content content{std::move(its.findings), {}, std::move(its.stretches)};
      for (const Statement& each : its.statements) content.reaches.push_back(each.summary.reach);
      const auto fits = [&] { return root_over(statements_of(device, content)) == page.root; };
      // Version 0.5 salted none.
      if (!fits()) content.secret = secret;
      if (!fits()) return false;
      page.content = std::make_shared<const Page::Content>(std::move(content));
    }
    std::ranges::copy(page.content->findings, std::back_inserter(share.findings));
  }
  std::map<BootId, std::ptrdiff_t> paged;
  for (const Page& page : share.pages) {
    for (const auto& [boot, start] : page.content->stretches) {
      std::vector<Interval<Counter>>& all = share.stretches[boot].unbroken;
      all.insert(all.begin() + paged[boot], start.unbroken.begin(), start.unbroken.end());
      paged[boot] += std::ssize(start.unbroken);
    }
  }
  return true;
}

std::string account_text(const Manifest& manifest) {
  if (manifest.version < 3) return {};
  std::string text = source_lines(manifest.sources);
  for (const auto& [device, share] : manifest.shares) {
    text += text_of(share.statements);
    for (const Page& page : share.pages)
      text += fmt::format("page\t{}\t{}\t{}\n", device, page.seal, hex_of(page.root));
  }
  return text;
}

bool take_account(std::string_view text, Manifest& manifest, bool with_statements) {
  if (manifest.version < 3) return true;
  std::string_view rest = text;
  for (; rest.starts_with("source\t"); rest.remove_prefix(std::min(rest.find('\n'), rest.size() - 1) + 1))
    take_line(std::string(rest.substr(0, rest.find('\n'))), manifest);
  if (Manifest::SourceList(manifest.sources) != manifest.source_list) return false;
  if (!with_statements) return true;
  for (const std::string& line : split_text(rest, '\n')) {
    const Fields fields = split_text(line, '\t');
    if (fields[0] == "page" && fields.size() == 4) {
      manifest.shares[number<DeviceId>(fields[1])].pages.push_back(
          {summary_from(fields[3]), nullptr, number<std::size_t>(fields[2])});
    } else if (fields.size() > 4) {
      take_statement(line, number<DeviceId>(fields[4]), manifest.shares[number<DeviceId>(fields[4])]);
    }
  }
  const auto is_whole = [](const auto& each) {
    return root_over(each.second.statements, each.second.pages) == each.second.account.value_or(Summary{});
  };
  return account_text(manifest) == text && std::ranges::all_of(manifest.shares, is_whole);
}

bool Manifest::is_timeless(const Answer& answer) const {
  return version == 1 ? !rough_interval(answer) : !is_dated(answer, astray);
}

bool Manifest::names(const Roster& newest) const {
  const auto leads_to_it = [&](const Roster& history) {
    const RosterPtr then = history.at_version(roster_version);
    return then && sha256(roster_bytes(*then)) == roster;
  };
  return leads_to_it(newest) ||
         std::ranges::any_of(newest.branches(), [&](const RosterPtr& each) { return leads_to_it(*each); });
}

std::string to_text(const Manifest& manifest) {
  std::string text = fmt::format("{}{}\nroster\t{}\t{}\n", kFirstLine, manifest.version,
                                 manifest.roster_version, to_hex(manifest.roster));
  if (manifest.astray) text += "astray\n";
  const Manifest::SourceList& list = manifest.source_list;
  text += manifest.version < 3
              ? source_lines(manifest.sources)
              : fmt::format("sources\t{}\t{}\t{}\n", list.count, list.last_taken, to_hex(list.digest));
  if (manifest.extends)
    text += fmt::format("extends\t{}\t{}\n", to_hex(manifest.extends->root), manifest.extends->seals);
  for (const auto& [device, share] : manifest.shares) {
    if (share.items)
      text += fmt::format("device\t{}\t{}\t{}\n", device, hex_of(*share.items), share.timeless);
    if (share.account) text += fmt::format("account\t{}\t{}\n", device, hex_of(*share.account));
    if (manifest.version > 2) continue;
    for (const Finding& finding : share.findings) text += join_fields(fields_of(finding)) + '\n';
    for (const std::string& line : stretch_lines(device, share.stretches)) text += line + '\n';
    for (const DeviceId witness : share.unheeded) text += unheeded_line(device, witness) + '\n';
  }
  return text;
}

Manifest parse_manifest(std::string_view text) {
  Manifest manifest;
  for (const std::string& line : split_text(text, '\n')) take_line(line, manifest);
  if (to_text(manifest) != text) throw NotProven("the manifest is damaged, or of a later version");
  if (manifest.version < 3) manifest.source_list = Manifest::SourceList(manifest.sources);
  return manifest;
}

Digest root_of(const Manifest& manifest) { return sha256(bytes_of(to_text(manifest))); }

}  // namespace meshtime::inquiry
