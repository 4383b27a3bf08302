import os,subprocess,sys,tempfile,time,threading,collections
sys.path.insert(0,os.path.dirname(__file__)+'/../scripts'); from costs import spent
res={}
def one(b,rate,clump):
    with tempfile.TemporaryDirectory(dir='/dev/shm') as d:
        g=d+'/g'; subprocess.run([b,'init',g,'--rate','500','--receivers','4'],capture_output=True,check=True)
        up=subprocess.Popen([b,'up',g],stdout=subprocess.PIPE,stderr=subprocess.DEVNULL); up.stdout.readline(); time.sleep(1)
        pids={}
        for t in os.listdir(f'/proc/{up.pid}/task'):
            for p in open(f'/proc/{up.pid}/task/{t}/children').read().split():
                c=open(f'/proc/{p}/cmdline').read().replace(d,'')
                for r in ('keeper','relay','receiver','source-1'):
                    if r in c: pids[int(p)]=r; break
        rss=[int(open(f'/proc/{p}/status').read().split('RssFile:')[1].split()[0])/1e3 for p,r in pids.items() if r=='receiver'][0]
        subs=[subprocess.Popen([b,'subscribe',f'{g}/receiver-{i}','--format','raw'],stdout=subprocess.DEVNULL,stderr=subprocess.DEVNULL) for i in (1,2,3,4)]
        pub=subprocess.Popen([b,'publish',g+'/source-1','--format','chunks','-q'],stdin=subprocess.PIPE)
        tot=lambda:{p:sum(c.us for c in spent(p).values()) for p in pids}
        def go(s):
            t0=time.time()
            for i in range(int(s*rate/clump)):
                time.sleep(max(0,t0+i*clump/rate-time.time())); pub.stdin.write(os.urandom(48000*clump)); pub.stdin.flush()
        go(3); a=tot(); go(6); z=tot(); pub.stdin.close(); pub.wait()
        for s in subs+[up]: s.terminate(); s.wait()
        by=collections.defaultdict(list)
        for p,r in pids.items(): by[r].append((z[p]-a[p])/(6*rate))
        res[b]={r:sum(v)/len(v) for r,v in by.items()},rss
a,b,rate,clump=sys.argv[1:]
ts=[threading.Thread(target=one,args=(x,int(rate),int(clump))) for x in (a,b)]
[t.start() for t in ts]; [t.join() for t in ts]
print(' '.join(f'{r[:3]} {res[b][0][r]/res[a][0][r]:.3f}({res[a][0][r]:.0f})' for r in ('source-1','keeper','relay','receiver')),f'rss {res[a][1]:.1f} {res[b][1]:.1f}')
