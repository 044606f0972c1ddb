package dev.ratchet.simulator.trial;
import static dev.ratchet.simulator.world.Scheduler.*;
import dev.ratchet.model.*;
import dev.ratchet.replication.port.*;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.*;
import dev.ratchet.simulator.world.Observer;
import java.util.*;
public class Fleet implements Wires.Tap, Observer {
  Cluster c; SplittableRandom r; Map<Machine,Integer> stalls=new HashMap<>(); Map<Machine,Double> share=new HashMap<>();
  Map<Machine,Boolean> lags=new HashMap<>(); Map<List<Machine>,Message.TreeRole> roles=new HashMap<>();
  Map<List<Machine>,String> why=new HashMap<>(), pullWhy=new HashMap<>();
  Map<String,BitSet> entered=new HashMap<>(); Map<String,Long> n=new TreeMap<>(); Map<List<String>,Long> route=new HashMap<>(); Map<String,Long> made=new HashMap<>();
  Map<Machine,List<Long>> sec=new HashMap<>(); List<Long> qw=new ArrayList<>(), aw=new ArrayList<>(), ar=new ArrayList<>(), qr=new ArrayList<>();
  boolean on; static boolean trace=Boolean.getBoolean("trace");
  void add(String k,long v){ if(on) n.merge(k,v,Long::sum);}
  void stall(Machine m,long d,Runnable then){ stalls.merge(m,1,Integer::sum); m.pause(); c.world.scheduler.after(d,()->{ if(stalls.merge(m,-1,Integer::sum)==0) m.resume(); then.run();});}
  void steal(Machine m,SplittableRandom r,double s,long mean,long until){ c.world.scheduler.after((long)(r.nextExponential()*mean*(1-s)/s),()->{ if(c.now()<until) stall(m,(long)(r.nextExponential()*mean),()->steal(m,r,s,mean,until));});}
  void spells(Machine m,SplittableRandom r){ c.world.scheduler.after((long)(r.nextExponential()*Integer.getInteger("gap",40)*SECOND),()->{ steal(m,r.split(),0.15+0.3*r.nextDouble(),Integer.getInteger("stall",20)*MILLISECOND,c.now()+(long)(r.nextExponential()*5*SECOND)); spells(m,r);});}
  void offer(Machine m,SplittableRandom r,boolean w,double ps){ c.world.scheduler.after((long)(r.nextExponential()*SECOND/ps),()->{ if(m.serving()) c.send(m,new SimSession(),w?(r.nextInt(3)==0?SimEdit.Kind.ADD:SimEdit.Kind.MODIFY):null,0); offer(m,r,w,ps);});}
  public void sent(Machine f,Machine t,Message m,int b){
    boolean wan=!f.site().equals(t.site());
    if(m instanceof Message.Stalls s&&!wan){ Boolean o=lags.put(f,s.lags()); if(s.lags()&&!Boolean.TRUE.equals(o)) add("spells",1); if(trace&&on&&o!=null&&o!=s.lags()) System.out.println(c.now()/1000+" "+f+" "+f.site()+" lags "+s.lags());}
    if(!wan) return;
    List<Machine> k=List.of(f,t);
    if(m instanceof Message.Want w){ var o=roles.put(k,w.role()); if(w.role()==Message.TreeRole.PARENT&&o!=w.role()) add("moves",1);
      if(trace&&on&&(o==Message.TreeRole.PARENT)!=(w.role()==Message.TreeRole.PARENT)) System.out.println(c.now()/1000+" "+f+" "+f.site()+" -> "+t+" "+t.site()+" "+w);}
    if(m instanceof Message.Ask||m instanceof Message.Gather||m instanceof Message.Compare||m instanceof Message.Refresh){ why.put(k,m.getClass().getSimpleName()); why.put(List.of(t,f),m.getClass().getSimpleName());}
    if(m instanceof Message.Pull p){ pullWhy.put(k,p.follow()?"follow":"pull:"+why.get(k)); add("pulls "+pullWhy.get(k),1);}
  }
  Map<String,Map<Integer,String>> firstBy=new HashMap<>();
  public void arrived(Machine f,Machine t,Message m){
    if(!f.site().equals(t.site())&&m instanceof Message.Changes b) for(Change ch:b.changes()){
      Fact x=c.world.facts.firstNamedLike(ch); if(x==null||x.edit()==null) continue;
      BitSet e=entered.computeIfAbsent(t.site(),_->new BitSet());
      if(on) route.merge(List.of(f.site(),t.site()),1L,Long::sum);
      String w=pullWhy.get(List.of(t,f));
      if("follow".equals(w)) w=roles.get(List.of(t,f))==Message.TreeRole.PARENT?"down":roles.get(List.of(f,t))==Message.TreeRole.PARENT?"up":"ex";
      if(!e.get(x.index())) add("first "+w,1); else add((origin.get(x.index())!=null&&origin.get(x.index()).equals(t.site())?"echo ":"dup ")+w,1);
      e.set(x.index());
    }}
  Map<Integer,String> origin=new HashMap<>();
  public void created(Machine m,Fact f){ if(f.edit()!=null){ origin.put(f.index(),m.site()); entered.computeIfAbsent(m.site(),_->new BitSet()).set(f.index()); if(on) made.merge(m.site(),1L,Long::sum);} }
  public void admitted(Machine m,SimRequest q){ if(on){long d=c.now()-q.sentAt(); sec.computeIfAbsent(m,_->new ArrayList<>()).add(d); ar.add(d); if(share.get(m)<.15) qr.add(d);} }
  public void answered(Machine m,SimRequest q,Write.Outcome o){ if(on){long d=o.isSaved()?c.now()-q.sentAt():60*SECOND; aw.add(d); if(share.get(m)<.15&&!lags.getOrDefault(m,false)) qw.add(d);} }
  public void noted(Machine m,Notice k,String t){ if(k==Notice.WITNESSES) add("witnessLists",1); if(k==Notice.TOPOLOGY) add("topologyLog",1);}
  public static void main(String[] a){ new Fleet().run(Integer.parseInt(a[0]),Integer.parseInt(a[1]),Integer.parseInt(a[2]),Long.parseLong(a[3])); }
  void run(int sites,int per,int seconds,long seed){
    long t0=System.nanoTime();
    BusyCluster busy=new BusyCluster(new BusyCluster.Shape(sites*per,sites,2,40,1,Integer.getInteger("rest",45),seed),0,Tuning.DEFAULT,1500);
    c=busy.cluster; r=new SplittableRandom(seed); c.world.wires.tap(this); c.world.watch(this);
    for(Machine m:c.living()){ double s=Math.min(.5,Double.parseDouble(System.getProperty("median","0.07"))*Math.exp(r.nextGaussian())); share.put(m,s);
      m.slowProcessor(Integer.getInteger("event",70));
      if(s>0){steal(m,r.split(),s,7*MILLISECOND,Long.MAX_VALUE); spells(m,r.split());}
      offer(m,r.split(),true,Integer.getInteger("writes",300)/(double)(sites*per)); offer(m,r.split(),false,Integer.getInteger("reads",30)); }
    c.run(5*SECOND); on=true; Map<String,long[]> cls=new TreeMap<>(); Map<String,List<Long>> cw=new TreeMap<>();
    List<String> worsts=new ArrayList<>();
    for(int i=1;i<=seconds;i++){ c.run(SECOND);
      for(Machine m:c.living()){ boolean slow=m.replica().lags(true), lg=lags.getOrDefault(m,false); String k=(slow?"slow":"ready")+(lg?"+lags":"");
        List<Long> l=sec.getOrDefault(m,List.of()); long[] x=cls.computeIfAbsent(k,_->new long[2]); x[0]++; if(Meter.millis(l,.5)>1) x[1]++; cw.computeIfAbsent(k,_->new ArrayList<>()).addAll(l);}
      sec.clear();
      if(i%30==0){ long all=made.values().stream().mapToLong(x->x).sum(); double wl=0,ws=0; String name="";
        for(var e:route.entrySet()){ String to=e.getKey().get(1); long in=route.entrySet().stream().filter(z->z.getKey().get(1).equals(to)).mapToLong(z->z.getValue()).sum(); long need=all-made.get(to);
          double q=e.getValue()/(double)Math.max(need-(in-e.getValue()),made.get(e.getKey().get(0))); if(q>wl){wl=q;name=e.getKey().toString();} ws=Math.max(ws,in/(double)need);}
        worsts.add("%.2f/%.2f".formatted(wl,ws)); route.clear(); made.clear(); }
    }
    StringBuilder o=new StringBuilder("== "+System.getProperty("name")+" seed "+seed+" ("+(System.nanoTime()-t0)/1000000000+" s) link/site "+worsts+"\n");
    o.append("  writes healthy %.0f %.0f %.0f all %.0f %.0f | reads mean %.2f p90 %.1f p99 %.1f quiet mean %.2f\n ".formatted(Meter.millis(qw,.5),Meter.millis(qw,.9),Meter.millis(qw,.99),Meter.millis(aw,.5),Meter.millis(aw,.99),mean(ar),Meter.millis(ar,.9),Meter.millis(ar,.99),mean(qr)));
    cls.forEach((k,x)->o.append(" %s %.1f%% (waiting %d%%, mean %.1f)".formatted(k,100.0*x[0]/seconds/sites/per,100*x[1]/x[0],mean(cw.get(k)))));
    System.out.println(o+"\n  "+n);
  }
  static double mean(List<Long> l){return l.stream().mapToLong(x->x).average().orElse(0)/1000;}
}
