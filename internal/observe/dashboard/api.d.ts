// The JSON that handler.go returns, as far as the page reads it.

export type Condition = "diverged" | "unreachable" | "loading" | "behind" | "pending" | "match";

export interface Progress {
  description: string;
  completed_bytes: number;
  total_bytes: number;
  remaining_seconds: number;
}

export type Share = "computing" | "network" | "disk" | "blocked" | "idle";

export interface Step {
  stage: string;
  shares: Partial<Record<Share, number>>;
}

export interface Copy {
  site: string;
  node: string;
  is_primary: boolean;
  state: string;
  position: number | null;
  lag_changes: number;
  lag_seconds: number;
  is_lag_unknown: boolean;
  exposure_seconds?: number;
  reason?: string;
  scrubbed_at?: string;
  copy_progress?: Progress;
  scrub_progress?: Progress;
  bottleneck?: { stage: string; cause: string; description: string; remedy: string; remaining_seconds?: number };
  pipeline?: Step[];
}

export interface Shard {
  name: string;
  verified_position: number;
  verified_age_seconds: number;
  copies: Copy[];
}

export interface Cluster {
  phase: string;
  epoch: number;
  primary_site: string;
  rollback_site?: string;
  cutover_ready: boolean;
  cutover?: { phase: string; target_site: string };
  controls: { is_paused: boolean };
  client_count: number;
  silent_gateway_count?: number;
  blockers: string[];
  warnings: string[];
  sites: { name: string; target_blockers: string[] }[];
  shards: Shard[];
}

export interface Point {
  time: string;
  position: number;
  verified_position: number;
  lag_seconds: Record<string, number | undefined>;
}

export interface Overview {
  cluster: Cluster;
  conditions: Record<string, Condition>;
  outlooks: Record<string, string>;
  checklist: { title: string; is_passed: boolean }[];
  not_covered: string[] | null;
  loads: Record<string, Progress>;
  sampled_at: string;
}

export interface Incident {
  name: string;
  site: string;
  table: string;
  position: number;
  last_good_position: number;
  detected_at: string;
  mismatch_count: number;
  open_count: number;
  unrepaired_count?: number;
}

export interface IncidentList {
  incidents: Incident[];
  open_count: number;
  total_count: number;
  silent_shards: string[];
}

export interface Mismatch {
  key: Record<string, string> | null;
  kind: string;
  columns?: string[];
  found_by: string;
  repaired: boolean;
  resolution?: string;
}
