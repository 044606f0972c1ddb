# Layered packages, and names that explain themselves

## The problem

The root of `directory` held 34 classes with many jobs, and its subpackages used it as it used them. `apply` held the writers, the
background work and the state that readers share. `ldap` was 50 classes in one package. 54 class names occurred more than once, and
others were words that meant something only to their author.

## What was done

The new packages came from the graph of which class uses which. With the classes grouped by job, only these ties pointed upwards:

- `Members`, `MemberTexts` and `Prefetch` took the `Directory` only to reach its published state. They now take that state.
- `Entry` asked the conflict report for its stamps, and `Removals` asked the digests for SHA-256. `EntryStamps` and `Sha256` now hold those.
- LDAP operations called their session, which calls them. They now see it through `ClientSession`.
- The root DSE took its OIDs from the extended operations, and the feed took its chunk size from a connection's buffer. The constants moved down.

Everything else is a move or a rename. Visibility was widened only where the compiler's symbols showed a use across a new boundary.

## A write's way

A write went through `Update`, `WriteRequest`, `Security`, `Writer`, `Job`, `Attempt`, a wrapper in `Handle`, and `Replica`. Now LDAP is decoded straight into a `ParsedWrite`, and the sequencer
calls the `Attempt` itself. Four types do the work, one step each: `Update` decodes, `Security` checks rights and hashes, `Writer` picks a thread, and `Attempt` reads and checks the directory.
`Handle` and `Replica` only hand it to the core's thread. `WriteJob` stays, as what the attempts of one write share: joining the two would make a class whose fields are reset between tries.

## What `Replica` keeps

It had grown to 540 lines, with the operator's orders, the status of links and the feed's positions in it. Those went to `OperatorOrders`, `Peers` and `Sessions`. What is left
builds the parts, hands each event to one of them, and says in what order they act in a turn. That order is a safety matter, so it stays in one file, beside the events.

## What it cost, and what is left

- About 290 types and members became public. Java has no visibility between a package and everyone, short of modules.
- `PublishedState` and the member lists use each other, so they share `published` and there is no `members` package. Likewise `Entry`
  and `Members` share `entry`.
- No two top-level classes share a name. Nested ones may, such as `Op.Add` and `ParsedWrite.Add`, since the outer name goes with them.

ArchUnit checks the layers. Checkstyle's import control was not tried: it needs a rule for each package and does not look for cycles.
ArchUnit reads class files, so it does not see a use of a constant that the compiler inlines.

## Old and new names

Older entries use the names on the left. A class that only moved is not listed.

| Was | Is |
|---|---|
| `directory.Derived` | `directory.entry.DerivedAttributes` |
| `directory.Lookup` | `directory.entry.EntryFinder` |
| `directory.Head` | `directory.search.FirstCandidates` |
| `directory.Sifter` | `directory.search.CandidateFilter` |
| `directory.Audit` | `directory.audit.ConflictReport` |
| `directory.Digest` | `directory.audit.EntryDigests` |
| `directory.apply.Applier` | `directory.apply.LiveApplier` |
| `directory.state.Briefs` | `directory.state.RowSummaries` |
| `directory.state.Link` | `directory.state.MemberLink` |
| `directory.state.ValueSet` | `directory.state.StampedValues` |
| `directory.storage.BriefPages` | `directory.storage.RowSummaryCache` |
| `directory.storage.Batch` | `directory.storage.KeyValueBatch` |
| `directory.storage.Store` | `directory.storage.CachedStore` |
| `directory.storage.Tuning` | `directory.storage.RocksOptions` |
| `directory.tree.Identity` | `directory.tree.DirectoryIdentity` |
| `directory.tree.Names` | `directory.tree.NameClaims` |
| `directory.load.Run` | `directory.load.SpooledRun` |
| `directory.load.Sorter` | `directory.load.KeySorter` |
| `directory.load.Segment` | `directory.load.ImportSegment` |
| `directory.write.Job` | `directory.write.WriteJob` |
| `directory.write.Key` | `directory.write.ReadKey` |
| `directory.write.Operation` | `directory.write.WriteOperation` |
| `directory.write.Update` | `directory.request.ParsedWrite` |
| `directory.write.Names` | `directory.request.RdnRules` |
| `ldap.Certificates` | `ldap.tls.LdapCertificate` |
| `ldap.Request` | `ldap.message.LdapRequest` |
| `ldap.Reply` | `ldap.message.LdapReply` |
| `ldap.Control` | `ldap.message.RequestControl` |
| `ldap.Operation` | `ldap.message.RequestKind` |
| `ldap.Sdk` | `ldap.message.SdkDecoding` |
| `ldap.ServerEntry` | `ldap.results.BuiltInEntry` |
| `ldap.ServerEntries` | `ldap.results.BuiltInEntries` |
| `ldap.Sorter` | `ldap.results.ServerSideSort` |
| `ldap.Run` | `ldap.serving.ServingRun` |
| `ldap.Lookup` | `ldap.operation.TargetEntry` |
| `ldap.Connection` | `ldap.connection.ClientConnection` |
| `ldap.Session` | `ldap.connection.RequestScheduler` |
| `ldap.Loop` | `ldap.connection.NetworkLoop` |
| `ldap.Inbox` | `ldap.connection.RequestBuffer` |
| `ldap.Outbox` | `ldap.connection.ResponseBuffer` |
| `replication.identity.Self` | `replication.identity.LocalRun` |
| `replication.link.Inflow` | `replication.link.InboundReplication` |
| `replication.link.Outflow` | `replication.link.OutboundReplication` |
| `replication.link.Detours` | `replication.link.OffTreePulls` |
| `replication.topology.Tree` | `replication.topology.ParentChoice` |
| `peer.Link` | `peer.PeerLink` |
| `server.Story` | `server.ServerLog` |
| `ldif.Load` | `ldif.ImportPass` |
| `server.Entries` | `server.DirectoryAsStore` |
| `bench.history.ServersReidentify` | `bench.history.ReidentificationCheck` |
| `bench.history.SavedWritesSurvive` | `bench.history.SavedWritesCheck` |
| `bench.history.IdsNeverRepeat` | `bench.history.UniqueIdsCheck` |
| `bench.history.ReplicasConverge` | `bench.history.ConvergenceCheck` |
| `bench.history.ReadsGoForward` | `bench.history.ForwardReadsCheck` |
| `peer.Traffic` | `peer.PeerBytes` |
| `admin.api.Text` | `admin.api.Wording` |
| `bench.hospital.Text` | `bench.hospital.Utf8Buffer` |
| `schema.Text` | `schema.StringPrep` |
| `bench.load.Keys` | `bench.load.UserChoice` |
| `bench.load.Target` | `bench.load.LoadTarget` |
| `cli.operator.Target` | `cli.operator.ClusterOptions` |
| `bench.history.Identity` | `bench.history.IdSighting` |
| `bench.load.Write` | `bench.load.WriteTask` |
| `bench.load.Watch` | `bench.load.WatchTask` |
| `server.Task` | `server.StartStep` |
| `admin.Response` | `admin.AdminResponse` |
| `admin.Request` | `admin.AdminRequest` |
| `admin.Refusal` | `admin.HttpRefusal` |
| `bench.wire.Request` | `bench.wire.RequestEncoder` |
| `bench.wire.Response` | `bench.wire.ResponseView` |
| `bench.wire.Network` | `bench.wire.EventLoops` |
| `lab.Founding` | `lab.LabFounding` |
| `schema.Fault` | `schema.SchemaViolation` |
| `simulator.trial.Hospital` | `simulator.trial.BusyCluster` |
| `simulator.trial.Trial` | `simulator.trial.ScaleTrials` |
| `lab.Ports` | `lab.ServerPorts` |
| `bench.history.Undeletes` | `bench.history.UndeletedDevices` |
| `admin.Sessions` | `admin.AdminSessions` |
| `simulator.world.Session` | `simulator.world.SimSession` |
| `simulator.world.Request` | `simulator.world.SimRequest` |
| `simulator.world.Edit` | `simulator.world.SimEdit` |
| `simulator.explore.Workload` | `simulator.explore.BurstyClients` |
| `cli.GenerateCommand` | `cli.DerivedFilesCommand` |
| `admin.api.Roster` | `admin.api.RosterReport` |
| `admin.Watch` | `admin.BackgroundComparison` |
| `admin.client.Parallel` | `admin.client.AllAtOnce` |

## The last flat modules, and two words

`peer` had two jobs, and its fifteen classes for secrets and certificates used nothing of the transport. They became `peer.trust`.

`schema` has 39 classes and stays flat. `Dn`, `MatchingRule`, `AttributeType`, `Schema` and `Filter` all use each other, as LDAP's definitions do, so packages for names, rules and filters would form a cycle. `disk` has 27, and was left alone.

*Round* had come to name about ten things, and *stand-in* seven. Each kept the meaning that users or the field already give it: an exchange of messages, and the schema's definition for an unknown type.
`docs/architecture.md` lists the words that took the others. *Slice* and *batch* were taken, so a part of a backlog is a *portion*.
